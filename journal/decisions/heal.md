# A heal is one event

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
