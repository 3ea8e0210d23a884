# How many fragments rebuild a vote

## Problem

A retained tally must survive the loss of 30% of the peers: random ones, one cohort or the fastest.
The number of slices allowed each cell exactly its mean share of that loss. The independent check
counted fragments on simulated disks, for 240 peers of which 156 were equally fast. Losing 72 of those
left some vote unreadable in 4% of 1,000 draws, and in 20% if 80 peers had been down during the round.
No seed could show it: with at most 16 probes, a seed has at most 16 slices.

## Changes

| change | effect |
| --- | --- |
| Cells get equal shares of each cohort, not only of each rate | The loss of a cohort has almost no variance. |
| A margin of 4 standard deviations of the fastest-peers loss | Both figures became 0 of 1,000. But one of 300 draws failed at 1,000 peers, as 7 cells at 3.8 deviations will. |
| **A margin of 5** | No draw of `test_durability.py` fails. |
| A holder fetches the fragments that it missed after 1 minute, not 10, starting with the rounds since its last process | Shortens the time for which other holders keep two fragments each. |

Only the rate class that is lost in part has a variance. On the `mobile` links the fastest 30% are a
whole class, so the code stays at 49 of 99. Taking all holders as equally fast would have been simpler,
and would have cost 17% more fragment bytes there (calculated).

## The byte target for incompressible votes

The target is a mean upload of 3.75 V. The simulated upload at 1,000 peers is 4.2 V:

| part | V |
| --- | --- |
| slices and parity, 99 of 49 | 2.13 |
| the labels, which do not compress either | 0.99 |
| partial tallies | 0.65 |
| thin voters' copies | 0.21 |
| TCP acknowledgements and control messages | 0.25 |

Reaching it takes about 63 slices. The fastest 30% are 37 of a cell's 99 holders, which leaves 62
fragments at best, and 54 of a vote that was just admitted. So the target and the durability promise exclude each other in this design, and the
promise wins. The reference design's estimate of 3.2 to 3.5 V has no room for a label vector of 1 V.

## A second look

Real peers sent 4.7 V in round 2, not the simulated 4.2 V. The difference was TCP's retransmissions
(dispersal.md, "Pacing"); the protocol repeated no fragment, tally or chunk. Without them, 1,000
traced peers send 4.27 V in round 3 (seed 3):

| part | V |
| --- | --- |
| slices and parity, 100 of 50 | 2.01 |
| labels | 0.97 |
| partial tallies | 0.66 |
| thin voters' copies | 0.20 |
| control messages and framing | 0.06 |
| TCP/IP headers of 663 packets | 0.37 |
| retransmitted payload | 0.01 |

The conclusion holds, but the loss of the fastest peers is not the tightest limit. A *random* loss of
30% makes some cell unreadable once in 45,000 times with 50 slices, once in 1,060 with 54, and in 30%
of the cases with 63 (hypergeometric). Other options, all calculated and none built:

| option | gain, V | why not |
| --- | --- | --- |
| Cells of 200 holders and 109 slices | 0.17 of parity and 0.07 of tallies, less 0.09 of headers | Twice the connections and messages. Cells of 400 allow no higher rate for a vote that was just admitted. |
| Labels at their entropy, 0.88 V: ties go to the lowest class | 0.09 | It fits this generator only. |
| Partial tallies at their entropy, 0.63 V | 0.03 | It takes the slower code that codec.md replaced. |
| Counting the voter's own copy | 0 | A random loss takes 30% of the voters too. |
| Parity for the tally in place of the votes | about 0.25 | The loss of one voter and one holder during a round would abort it. |

The first three together give about 4.0 V. No option that keeps the promise reaches 3.75 V.

## Where holders are scarce

With 60% of the peers behind NAT, a cell has 106 holders and 26 slices. A `keyboard` vote of 16.4 KB then makes 70.8 KB of fragments, 16.4 KB of copies for standbys
and 21 KB of headers and acknowledgements. That was half of a round's bytes. The options, calculated from the sizes of round 4:

| option | fragments, KB | verdict |
| --- | --- | --- |
| 26 slices and their parity | 70.8 | |
| 34 slices, which the fast holders can still count | 57.2 | It survives the loss of 30% of the peers that the registry suggests, but a quarter of the holders would no longer suffice. |
| 50 slices | 41.4 | The same, and holders at 1 Mbit/s would count. |
| Parity holders store half a slice each | 43.6 | Every count of fragments would become a sum of weights. |
| **The compact form** | 53.5 | Any 26 fragments still rebuild the vote, and the layout is unchanged. |

The vote as one slice has only 9.1 KB, since the probes of one context are spread over all slices. So the compact form takes the parity of that, and gives a slice's holder a shard
too. It costs one more encoding at the disperser. It is tried only at three or more holders for each slice, and used only if it is shorter.
A wrong guess was that more slices are the only lever.
