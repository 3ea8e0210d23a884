# Votes are folded, not repaired

## Problem

Stored sums had their own repair, but the old repair of votes still ran beside it, for the open round and for the 40 s in which a final round has no recorded sum. It had six parts:
a queue of heights, the assignment of extra parity to repairers, the recovery of a restarted holder's log, two kinds of confirmations between servers, and a search for lost votes.
All of it ran right after each decision. In a trace of `live_fleet` with 1,000 peers, 4,000 `ShareRequest` and `ShareReply` messages competed with the labels, and every holder that had dropped
out rebuilt whole votes for a round whose votes were erased a minute later.

The promise that it served: once `first_missing_round` is null on all running peers, every retained round and the open one survive the tolerated loss.

## Options

| option | verdict |
| --- | --- |
| A round is missing until its sum is recorded | The simplest. With rounds every few seconds the status is never null, and an open round with one vote is missing for hours. |
| Each holder examines its disk, and reports what it lacks | Exact, but a holder cannot see a vote whose log entry it has missed or forgotten. It also reads every fragment after each restart. |
| **Report the causes that can reduce a margin, and let a fold end the report** | Chosen. No message, and no read of a fragment. |

There are three causes.

1. **The holder's disk may be old.** One number in the disk record, `degraded_height`, is the height at which the present incarnation started. A restart with a disk that is proven current keeps it, so an ordinary restart reports nothing.
2. **A vote was admitted with too few holders.** If the leader does not reach the others, the log entry is *partial*, and each holder that accepts it raises the same number, in the same commit. So a majority
   remembers it, also after the `Final` has deleted the log. Otherwise the entry only names them, and each raises its number if its fragment is still missing 4 s later, or at the decision. So does a holder that missed the end of the log.
3. **The chain shows too few holders for today's network**, after removals, long absences or joins (`vote_margin.py`). Silent servers are the same calculation with more holders left out.

A final round is folded anyway. For the open round, a server that has had a cause for 15 s of one height sends the request of a returned server, and is named in the poll's reply. The checkpoint for
returned servers already has a backoff, and already makes the fold of all batches urgent. The delay keeps this out of a fleet whose heights last seconds.

## What needed a decision

- **A restarted holder asks for a checkpoint even if it sees no vote.** A first idea was to skip it when the poll finds every log empty. But the holder may also have forgotten a promise, and more than M such holders let two prepared
  leaders both commit. Only a new log ends that. The cost is one decision after a reboot in an idle network.
- **A lost round is recorded in the chain** (`Decision.lost_rounds`). Each holder used to prove the loss for itself, by its own repair. Now only the fold searches, and every server that reports the round needs its result. Letting each
  of them demand the fold would grow the executors' fan-in with the fleet. The field also replaced the refusals that passed a loss up to a reader. A later sum revokes it.
- **Share confirmations needed no replacement.** They covered a server that lacks its share and then stops. Such a server is silent, and the others already compute the margin without silent servers.
- **A removal waits for the folds** of all heights at which the leaving server was a holder. It used to proceed if the cell could spare it.
- **The archivists' fetch of vote ids is not reported for 20 s.** It follows every recorded sum, so with fast rounds one of 16 servers was always in it. That was why the status was seldom null in a network with several cells.

## Failures on the way

| symptom | cause | fix |
| --- | --- | --- |
| A long round without any fault had a checkpoint after each vote | Every entry that named a holder without a receipt counted as partial. But a standby's copy of a slice often completes a vote just before that receipt. | The two cases of cause 2 |
| A phone on a slow link never caught up between resets | Its source had not noticed the reset, and took the lost page for one in transit. The test had passed by its timing. | The request names its sender's session |
| On real processes, a tally whose rows were damaged on every disk was neither missing nor lost | A salvaged database counts as proven current, and nothing examined the fragments any more | The salvage resets `degraded_height` |
| The removal of three dead servers took over 45 s | The sums of three final rounds waited 30 s for a decision | They are recorded at once while a server is leaving, and after a renewal |
| One readable round waited behind 15 whose labels were lost | Each had a turn of 60 s | Lost rounds are folded last |
| The checkpoint after a renewal recorded no sum | A forwarder repeated the request at the new height, which made its sender count as a restarted keeper | A process that has its proof names no incarnation |

## Cost

After a lost or unproven disk, the status is null after a checkpoint, a fold and a second checkpoint, where the repair of a small network took about a second. A holder that missed a few votes never gets them; the fold rebuilds
those that a count needs.

## Checkpoints that record nothing

- Under a partial link, two proposers take turns, and each `Final` omits the other side. Renewals alternated, and each reset the other's backoff. Now only a `Final` that lists both sides resets it.
- A proposer that misses a server which the cells reach waits two job timeouts before it closes running cells for a final round's sum: that server would finish the checkpoint without the sum.
- A sum that a decision omits because keepers have restarted is stored again, and recorded without a second delay. Another proposer infers that only for the round's first decision. Keeping each round's deadline across all decisions was rejected: with two proposers, empty checkpoints could then starve the round.
