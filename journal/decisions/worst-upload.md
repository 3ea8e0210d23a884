# The highest upload of a round

## Problem

In `live_fleet` at 1,000 peers, the worst peer sends 15 to 18 V in a round, and the target is 10 V. One traced run of real peers (seed 21, round 4) has two kinds of such peers:

| peer | IP bytes, V | frames, V | of which |
| --- | --- | --- | --- |
| the three cells' leaders | 15.4 to 17.5 | 6.4 to 8.0 | entries 2.7, requests for receipts 1.7, views 0.7, in 6,700 frames; 14,000 packets |
| the worst fast servers | 11 to 14 | 9 to 12 | fragments 4 to 7.6, a part of the stored sum 3, streamed counts 2.3 |
| the 30th and the 100th peer | 9.2; 6.4 | | |

## Floor

Calculated. Each batch costs a leader 122 bytes of headers and acknowledgements for each of 106 holders, before any content. That is 4.3 V for 31 batches. Pings, leases and admissions add about 4.5 V.
So a leader cannot reach 10 V without fewer batches. A fast server with its own vote, three late ones, a stored part and a stream sends 10 V, even if it offloads every other vote.

## Options

Simulated: 333 peers in one cell, seed 1, rounds 2 to 4. Each row includes those above it. Most of these worst peers are fast servers: in one cell they also send the standbys' slices.

| | worst peer, V | 99th percentile, V | mean, V | median acknowledgement, s |
| --- | --- | --- | --- | --- |
| before | 15.2, 12.8, 13.1 | 12.4, 10.7, 11.1 | 1.79, 1.68, 1.72 | 1.9 |
| offload every early vote, and try a second helper | 15.1, 12.5, 13.1 | 11.6, 10.9, 10.3 | 1.81, 1.69, 1.74 | 2.0 |
| batches of 1.5 s while a large cell waits for voters | 12.4, 11.7, 12.1 | 12.0, 10.5, 11.0 | 1.81, 1.68, 1.74 | 2.7 |
| **a request lists only overdue votes** | 12.7, 11.8, 12.2 | 11.6, 10.4, 10.1 | 1.80, 1.69, 1.73 | 2.7 |

On 1,000 real peers, one traced run without the three and one with them, rounds 2 to 4:

| | without | with |
| --- | --- | --- |
| worst peer, V | 15.6, 19.7, 17.5 | 14.5, 15.7, 12.9 |
| a leader's requests for receipts in round 4, V | 1.6 to 1.7 | 0.5 to 0.6 |
| mean, V | 1.71, 1.93, 1.65 | 1.72, 1.81, 1.74 |
| acknowledgement, median and p99 of round 4, s | 2.0; 3.1 | 2.9; 4.5 |
| p99 of the labels, s | 1.75, 2.46, 1.43 | 1.72, 1.63, 1.60 |

## Choice

Only the last option is kept, since it costs nothing: a holder knows which receipts it has not sent. A successor, a leader in an outage and one with waiting phones still list every vote,
since one vote whose announcement is missing would hold back a receipt of several. By calculation it saves a leader about 0.9 V. **The target is missed.**

- The longer batches gain about 3.5 V on three peers with 5 Mbit/s. They cost every voter 0.9 s, and make it likelier that a batch meets the last votes. Time ranks above bytes.
- In a trace of 400 real peers, delegates took back 13 to 31% of their offloaded votes, since the helper was busy. I expected a second helper to fix the fast servers. But their worst cases come from late votes and from
  several roles on one peer, and the mean upload, which is at its target, grew.

Both are in the history, as "Admit votes in fewer batches while a large cell waits for other voters" and "Offload every early vote, and try a second helper".

What could reach 10 V, and was not built:

- Fewer batches at the same acknowledgement time. An entry would follow its receipts at once, and the next request only after 3 s. The leader's stall timeout, of 2 s, would then have to count from the request.
- Late delegates chosen by their other roles, and both MERGE executors writing half of a stored part.
