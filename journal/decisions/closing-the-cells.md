# What the close of the cells waits for

[Leases](voter-leases.md) bound the wait for a silent voter, and [streamed counts](streamed-counts.md) hide the tally.
This page has what was found between the two. Real figures are single runs on a busy machine.

## Why rounds 1 and 2 are slow

One trace of `live_fleet` at 1,000 real peers, on 21367db. Seconds from the last submit:

| round | a late upload, KB | last cell closes | proposal | proposal for each peer, KB | chosen |
| --- | --- | --- | --- | --- | --- |
| 1 | 20 | 1.86 | 2.11 | 58 | 4.44 |
| 2 | 14 | 1.02 | 1.25 | 13 | 2.24 |
| 4 | 14 | 1.23 | 1.35 | 8 | 2.17 |
| 5 | 15 | 0.90 | 1.01 | 6 | 1.65 |

The tally takes the same time in all of them. Round 1 has no labels to compress against: its labels are ten times
as large, and take 2.3 s instead of 0.6 to be accepted. Its votes and fragments are larger too, and no voter has
a base for a difference. In round 2 the labels still change twice as much as later. So the cause is bytes, not a timer or a cold
cache. With new probes in every round, votes are small and only the labels are large: the proposal then followed
the last submit after 0.41 to 0.46 s, and the last report after 0.01 to 0.04 s (400 real peers, three cells).

## Two waits that were removed

| wait | before | after |
| --- | --- | --- |
| A voter with a lease announces its vote, and vanishes. Its lease was extended by the interval of a voter's pings, 2 s, although it renews every second. | 11 s and the upload | 10 s and the upload |
| A leader that has stalled watches all its voters, and so adopted a stale report of nine running ones. Their pongs, 0.1 s later, counted as a group that returns from a partition. | 2 s | none |

The second was one of twelve simulated rounds of 620 peers, behind another cell's takeover; the fix cut its p99 from 6.2 to 2.8 s. My first fix counted a return only after 4 s of
silence, and changed nothing: admitted voters are silent for far longer. A suspicion must now outlast a hedge timeout.

## Options that were not taken

| option | verdict |
| --- | --- |
| A shorter lease | Its 10 s are 1 s to the next renewal, the promised outage of 6 s, and 3 s to dial. Renewals and path checks every 0.5 s could give about 8 s (calculated), for twice the traffic at the leaders. A voter that vanishes within 4 s of the last submit cannot meet a goal of 6 s under that promise. |
| Let the last waiting cell drain without the proposer's word | It saves two hops when a lease expires last, 0.04 s between fast servers. Otherwise the request arrives while the last votes are dispersed. It needs a stage that closes but is not `sealed`. |
| Append the closing entry before the receipts | It saves a round trip and an fsync. But a successor could adopt and commit an entry whose vote is not durable. |

## Voters that vanish, or are slow

60 real peers, of which four accept connections. Seconds from the last submit, in rounds 2 and later:

| workload, seed | proposal | p99 of the labels | round 1 |
| --- | --- | --- | --- |
| `vanishing_voters`, 5 | 0.9, 1.1, 1.5, 1.3 | 3.5, 4.2, 4.3, 3.9 | 63 |
| `vanishing_voters`, 6 | 1.8, 1.4, 4.2 | 8.6, 7.2, 9.7 | 61 |
| `slow_last_voter`, 3% silent, 5 | 15.9, 4.5, 2.0, 1.4 | 22.9, 10.0, 6.2, 5.6 | 35 |
| `slow_last_voter`, 3% silent, 6 | not traced | 12.5, 8.6, 11.1 | 81 |

In those rounds the labels reached the proposer no later than the last report. The rest is the servers' links: with seed 6, two of the four
have 256 kbit/s, and each fragment is a large part of a vote. The 15.9 s were one fragment in the queue of such a delegate. The goals of 6 and 15 s are
missed in round 1, and on such fleets.

The voters' measurements of their uplinks added to that. Three of the four servers are connected leaders, which a measurement avoids, so every sample went to
the fourth. It was thin, so they did not converge and were repeated: it received 2.1 MB of padding between two decisions. If only thin servers remain,
a faster leader is now the target, and the same interval had 0.09 MB. With that and later work on other stages, seed 6 took 43.7, 5.8 and 6.4 s in
`vanishing_voters`, and 11.2, 6.8 and 6.2 s in `slow_last_voter`; round 1 took 28 and 85 s.

**The 43.7 s are not fixed.** The cell's leader had 256 kbit/s, and had also proposed round 1. Its announced overload, 26 s, decays by a quarter of a second
each second, and is added to every suspicion and lease. So it still awaited four vanished voters when they returned, 12 s after the last submit. Three of their uploads
were then requested again only after 20 s. An overload that ended before a voter fell silent need not extend its lease, but its suspicion would have to follow the same rule.

## Two undisturbed votes that were left out

Release c73fe01 once left out two voters on slow, lossy links while 3% of the peers fell silent. Their votes were pending for 39 s.
**It was not reproduced.**

| search | runs | votes left out |
| --- | --- | --- |
| Simulated, 40 to 80 peers with 60 to 90% behind NAT and up to 3% loss. A sixth has 128 kbit/s or a satellite link, and submits last. Mostly fast servers fall silent for good around the last submit. | c73fe01: 100 seeds; this code: 100 seeds | 0; 0 |
| `slow_last_voter`, 50 real peers, 16% slow and 16% silent | 10 rounds each | 0; 0 |

In the real runs the release took up to 34 s, and once 20 s for an acknowledgement. The likely cause is two defects together, and both are gone.
[An outage was measured as a slow link](../bugs/hang-300-outage-measured-as-slow-link.md), which kept a voter at a silent delegate for up to 30 s more; the simulator never
had that bug. And the straggler timeout closed a cell without the votes that were announced in time, which now get another 30 s.
