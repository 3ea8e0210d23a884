# A heal is one event

**The design below was built, showed no gain in time on real processes, and was removed.** `e627cc70` is the last commit with it.

## Problem

`partition_heal` took 14 to 20 s from the heal of round 2, in which the fleet is split in halves for 30 s. The target is 8 s.
[The trace](where-the-time-goes.md) is of `1a01f7e3`, with 1,000 peers on 32 idle cores and seed 12001. It took 14.6 s.

| s after the heal | what happened |
| --- | --- |
| 0 to 3.4 | Each leader regained its holders one by one. With each batch it published another view. |
| 2.7 to 8 | It requested the missed fragments in five waves: 3,300 requests, and 48,000 fragments in 45,000 frames. |
| 5 to 8 | Only its first entry showed it the other side's ballot. |
| 8.6 to 11.4 | The cells closed. Three of six had a duel, with up to eleven ballots. |
| 9.7 to 12.7 | A backup preempted the proposer. Substitutes restored slices. |
| 12.7 to 14.6 | The labels. |

The cores were saturated for the first 9 s. The heal cost 310 s of CPU time, 245,000 frames and 31,000 connections between the sides. A leader got a tenth of a core, and waited for one in 85% of that time.
So every step that passes through a leader takes about a second.

- **The duels were not between the two sides' leaders.** During the partition, voters ask backups, because their leader reports no quorum. A backup leads after 15 s of requests. Those that had not led yet kept their count,
  and reached it 8 to 10 s *after* the heal. The earlier rule restarted it only for a backup that had been blocked.
- **10,400 of 14,000 restores were of slices whose holder was running.** An intermediate view, with 21 holders still absent, started a substitute's count. That outlived the holder's return, and fetched the whole slice 1.5 s after the close.
- **A half-open connection lost the first frame after the heal**: 11 counts in round 2; 151 chunks and 103 decisions in round 4. A lost count waits 1 to 1.5 s for the proposer's request.

## Floor

Calculated: 0.5 s until a dial succeeds, 1.5 s for the handshakes and 1 V of fragments, 0.5 s for receipts and the commit, 0.5 s for the tally, and 1.8 s for the labels. That is 4.8 s.

## Design

The leader stays responsible for every suspicion that decides something, but nobody waits for it. At the second return of a server, each side's leader sends a `HealNotice` to its own side, over connections that exist.

| on the notice | what it replaces |
| --- | --- |
| Each disperser sends the fragments that the other side has missed, in one frame for each holder. Of admitted votes it sends only the slices. | A round of receipts, five waves of requests, and the restores |
| Followers end their suspicions of the other side, and the view omits all of it at once. | A ping for each, and the intermediate views |
| Every backup restarts its delay. The later of the two sides' leaders yields. The leader repeats its `Prepare` to each holder that returns. | The duels, and a ballot that began only after the first entry |
| Folds and repairs pause for 20 s. | 3,400 blob messages during the heal, and 6,600 in a run of 250 peers |
| For 20 s, the first reset of a connection repeats its messages, and causes no suspicion. | The wait for the proposer's request |
| The proposer finishes a checkpoint that the other side has begun. | A wait of 6 s for an abort, which a side without a quorum cannot decide |

A wrong notice costs frames to peers that stay cut off, and their followers suspect them again. The time between notices doubles, so flapping holders cannot keep a needed backup from leading.

## Gains

**On real processes no gain is shown, and the targets are missed.** These are single runs of 1,000 peers on 32 idle cores, which passed their checks. They were not traced, so the cause of the 19.6 s is unknown.

| round 2 | seed 12101, `d32943d4` | the same, `85c839ae` | seed 12102, `eb1d4794` | the same, `85c839ae` |
| --- | ---: | ---: | ---: | ---: |
| p99 from the heal, s | 14.6 | 19.6 | 15.4 | 13.7 |
| worst upload, V | 50 | 54 | 48 | 46 |
| CPU time of a peer, ms | 766 | 762 | 759 | 804 |

Only the runs of seed 12102 were in turn. `85c839ae` lacks the last row of the next table. The CPU time has not fallen, and the early wave of handshakes may take the cores that the leaders need.

To see whether the shared cores hide a gain, `e627cc70` ran beside itself without these changes, with 250 peers on 16 cores each: twice the cores for each peer. A few other test processes ran meanwhile.

| round 2, seeds 12301 to 12303 | with the notice | without |
| --- | --- | --- |
| p99 from the heal, s | 8.7, 10.1, 11.7 | 9.6, 10.3, 7.6 |
| worst upload, V | 41, 37, 39 | 42, 46, 36 |
| CPU time of a peer, ms | 846, 888, 853 | 954, 1,011, 975 |

It saves an eighth of the CPU time there, but its mean time is worse at both sizes. That does not pay for a message type and 300 lines of protocol.

**Simulated**, without CPU time: 250 peers with close votes, split in halves for 30 s from the submit. Each figure is p99 of the labels, in seconds from the heal, of one run.

| build | seed 2 | 5 | 6 |
| --- | ---: | ---: | ---: |
| `eb1d4794`, before | 5.11 | 5.36 | 5.22 |
| the notice | 5.26 | 4.05 | 4.78 |
| and the repetition after a reset | 4.86 | 4.26 | 3.63 |
| and no vote is skipped for a queued fragment | 4.23 | | |

The repetition gains only where a count is lost. In seed 5 it was 0.2 s slower, which was not traced. The checkpoint's rule took a split after half of the acknowledgements from 9.4 to 5.1 s (seed 4).
The first notice, on an earlier build, took the frames of the 9 s after the heal from 53,000 to 38,000, the restore requests from 3,800 to 300, and the requests for fragments from 376 to none (seed 1).
The pause of the folds and the rules of the election were not measured apart. The simulator's leaders are never short of CPU time, and so rarely duel.

## Failures and wrong guesses

- **Pinging all suspects at the first return** was the plan. The trace showed that the leader had pinged all of them after 1.5 s. The answers waited for its share of a core.
- **The leader adopted its own optimistic view**, and reported every voter as reachable. A leader now adopts no return from a view.
- **The early wave flooded the other leader with receipts.** Its holders took each fragment for the cell's last one, since their view named the other side as absent: 1,200 messages in 2 s, which delayed its own notice by 2.5 s.
  A holder now drops such a view when an absent peer sends it a fragment.
- **Four returns of holders within 2 s** was too strict a sign. A leader without CPU time took the pause in its own work for the end of the returns, published the old view again, and then sent a second notice.
- **The wait for a cell that has closed early** was blamed for the 6 s before the checkpoint. Skipping it changed nothing; the wait was that of an adopted checkpoint.
- **Three runs of 250 real peers on an overloaded machine show no gain**: 15.8, 20.6 and 22.1 s on successive versions, against one of 19.4 s before. Their peers got as little as 3.5 of 8 cores, and a leader 3% of one.
  The returns then pause for over 4 s, so the views name absent holders again, and a backup reaches its next 15 s.
- **Not redirecting on a side without a quorum** was not built. It would save 1 V a vote during the partition, but double the frames after the heal, and delay that side's acknowledgements.

## What stands in the way

- **CPU time.** The missed fragments need a connection from each disperser to each holder of the other side, and a leader competes with those handshakes for a core.
- **The worst peer's upload** is not lower: 26 to 30 V simulated, and about 50 V on real peers. Four fifths are fragments. A delegate sends five or more votes of 2 to 3 V each, takes over those of cut-off delegates,
  redirects half of each on a side that can commit, and sends the rest after the heal. A relay adds 7 V of labels. 20 V needs a limit on the votes that one delegate takes over.
- **A side without a quorum keeps polling.** Its relays sent 13,000 of 42,000 pings during a partition of 250 peers.
- **Suspicions of peers in other cells** still end by pings, one by one.
