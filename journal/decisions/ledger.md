# Count votes where they lie: the ledger

## Problem

Until format 6, only an `Abort` could end a height without a result, and it moved every vote to the next layout. Five of its nine causes
(joins, removals, key orders, returned servers, lost disks) ended a healthy attempt only to obtain a decision. On five real servers the
carry-over moved 1.9 votes a second, so one new phone cost about three hours (calculated) with 20,000 votes in.

## Options

| option | verdict |
| --- | --- |
| Apply changes only at a `Final` | A sleeping fleet's round lasts hours, and a returned or wiped server needs a new cell log, since freshness is proven by height. It deletes nothing. |
| End a height without ending the attempt, and count each height's votes in its own layout | No vote moves. Alone, it keeps and repairs every vote. |
| Rewrite a stored sum at each such decision | Every join would stop admissions while a sum of 28 MB (40,000 phones) is written. |
| Receipts and fencing in place of cell logs | It replaces small, model-checked code on the latency path. |
| **The second option, with sums stored in the background** | Chosen. One path serves checkpoints, final tallies and the upgrade. |

## Records

`records/ledger.py` is one pure function from decisions to a round's ledger.

- **It needs no layout.** A `Release` names its voters as well as its cells, so the audit and a peer that indexes its chain at start build no
  placement (0.3 s each at 400,000 peers). Acceptors compare both with the layout.
- **Old decisions are valid states.** An `Abort` without a batch releases all cells of its height, and a `Final`'s batch is its participants
  less the listed voters. Both keep their bytes.
- **Keepers are not in the chain.** The first design had `Decision.keeper_changes`; they are a function of the reachable servers instead.
- **An abort has a typed cause beside its sentence.** Formatting the sentence from typed fields on each read would let two releases serve
  different records of one round. A format 6 abort has the cause `UNSPECIFIED`, which only forgets a backoff across the upgrade.
  A wrong guess: the backoff for returned servers seemed derivable from the cause and `Decision.reachable`. It then counted the renewals of
  other servers too, and a rolling disk replacement waited for minutes. The decision names the servers.

## Checkpoints

- **The proposer polls first, and closes the cells afterwards.** A poll with a silent peer lasts 4 s or more, and votes wait from the close until the
  decision. So the checkpoint uses the last complete poll, and no new one starts for 2 s.
- **A cell drains for 1 s at most.** Waiting for every upload never ends in a steady stream, and one slow upload would hold the closed cells of
  all other voters. A longer upload at first started again; it now [goes on](bounded-work.md).
- **A successor must know why a cell is closed.** Otherwise it would finalize without the voters that the checkpoint turned away. Reports carry
  a flag. A flag in the log's last entry would also survive the restart of proposer and leaders together; it is not needed, since a cell that stays
  closed for 6 s in a round without enough votes causes a checkpoint anyway. This replaced the rule that an early close ends the wait for the target.
- **Timers are in the decision** (`quorum_age_ms`, `straggler_age_ms`), so they survive a new proposer too. Changes take no checkpoint once
  a round has enough votes.
- **Roles still rotate by height**, not by round. A rotation comes once in 16 checkpoints, and most checkpoints rebalance anyway.
- **A checkpointed batch is repaired like a final round.** The first seeds failed on that: a repairer's extra parity was refused as an invalid
  index once an abort had released the batch.
- **Tests obtained an abort by removing an unused index.** That is now a checkpoint, so the simulator injects a false report of a lost vote.

## Recovery in place

An `Abort` first closes the cells that can close, and releases the others. Carry-over, tunnels and their nine messages are deleted.

| who collects the inventories | verdict |
| --- | --- |
| The proposer asks each holder | A new request with its own retries, and a fan-in of all holders after a tally timeout. |
| The leader of a current cell, for one old cell | It keeps most of the old search, with its timeouts. |
| **They ride in the replies of the poll** | Chosen: no message and no timer. The relay tree merges them, "complete" is already defined, and a poll is of one height by construction. An entry has about 35 bytes, and each poll repeats it until a checkpoint lists the vote. |

- **Only a checkpoint recovers.** An `Abort` could recover too and save a height, but the poll would then have to ask for the open cells' votes.
- **The recovery checkpoint keeps the layout.** The abort may have left out servers with partial links, which answer the poll.
- **Corrupt fragments look recoverable for ever.** So a release names a vote as *abandoned* if all of its holders answered, or if it was recovered before and the poll reaches each holder that was silent, or after its third recovery.
- **No waiver.** A `Final` waits until a majority of the servers has the sum of the recovered votes. With 2 of 5 servers left, format 6 finalized and
  the round now waits for the operator. Three directed tests gained that step. While it waits, checkpoints are allowed again, since removals need one.
- **The slot of a wiped voter is no longer guarded** (`SlotFree`, `is_exclusive`). That cost two message fields, a round trip for every restarted voter, and
  `vote_unknown` in open rounds, to keep a second vector from replacing an aborted first one. Either is one vote of that voter.

What the tests and seeds found:

| symptom | cause | fix |
| --- | --- | --- |
| A recovered round waited 60 s, twice | Blob transfers yield to a closed cell, for 30 s each; and a fold that had begun earlier lacked the recovered batch | That sum does not yield, and a recovery restarts the fold |
| One partly connected server stalled the round | It ran a STORE task, reached no majority of keepers, and nothing replaced it | It refuses the task |
| Joins starved a round on 64 kbit/s links | The checkpoints that a waiting round allows also registered phones, which raised its quorum | Only servers join a round that has enough votes |
| `first_missing_round` never cleared | Every server judged a released cell by the last decision, which still listed returned holders as absent | Only the proposer reports that, from its poll |
| A lost vote of a checkpointed batch was noticed only by the tally timeout | A failed rebuild reported only at the current height | It reports for every batch of the open round |
| Recoveries and tally timeouts alternated for ever | The poll reached a holder through the relay tree, but no executor did | The timeout abandons a recovered vote that an executor has reported as lost |
| A blocked cell was never replaced | A second proposer saw the cells close for the abort, and won with a checkpoint | A proposer that adopts a checkpoint waits 6 s |
| A flapping server caused 110 aborts in 30 minutes, not 14 | Each checkpoint for the open sum gave it a role again | That checkpoint keeps the layout |

The deleted tunnels have a [cost](split-servers.md).

## Not done

- A proposer with partial links that cannot store the manifest of a recovered round is not replaced.
- Memory and the event loop miss their targets at 40,000 phones; see [the measurements](bounded-work.md#measured-at-40000-phones).
- A `Final` does not wait for the released votes of a server that returns after its last poll. It lists that poll's responders as reachable then, so the server counts as absent (seed 5200003; no directed test).

## The recovery checker can report a documented limit

`RecoveryChecker` takes a `Final`'s reachable peers as those that the polls reached, but that list comes from the cells. In seed 134 on `e5738078`, a returned holder reached its cell's leader, and neither the
proposer nor its relay, so no poll could ask it. The guarantees count such a holder as down. The seed runs differently now, and the checker is unchanged. Since then, such a `Final` lists the poll's responders.
