# The relay tree: rates, chunks and lost relays

## Problem

At 1,000 real peers, a proposal of 7.3 to 9 KB was chosen 0.65 to 0.83 s after it left (21367db). With 95% of the peers behind NAT it took 4.7 s (simulated),
because relays of 1 Mbit/s had as many children as those of 5 Mbit/s.

## Roofline

`live_fleet` has about 100 relays of 5 Mbit/s, so one copy of 7 KB takes 11.5 ms, and each sends ten. The last byte cannot reach the leaves before 115 ms
plus three hops of 20, 20 and 40 ms. The replies take 80 ms, the commit 10, and `Decided` 125 to a thin link: **0.41 s**, without CPU time or loss.
With 95% behind NAT, all servers together send 12.8 MB/s, so 7 KB need 0.55 s and the 57 KB of round 1 need 4.5 s. A peer behind NAT cannot help:
it reaches only servers, and they are not the ones that wait.

## Each change by itself

Simulated, without CPU time: 1,000 peers, 60% behind NAT, 0.5% loss, a proposal of 6.6 KB, and 1.5% of the peers falling silent between the last submit and the decision.
Votes had 12 probes, and the proposal was padded. Each row lacks one change, and is the mean of rounds 2 to 9 of one run, in seconds from the proposal's start.
Differences under about 0.02 s are noise.

| | chosen | labels p90 | p99 |
| --- | --- | --- | --- |
| **all changes** | 0.362 | 0.493 | 0.571 |
| chunks of 4,000 bytes, not of one packet | 0.401 | 0.532 | 0.567 |
| partial replies after 40 ms, not 8 ms once half of a subtree has accepted | 0.404 | 0.535 | 0.585 |
| no push by the delegates | 0.361 | 0.494 | 0.607 |
| 800 bytes more, as with the earlier label format | 0.375 | 0.506 | 0.595 |
| no trailers | 0.353 | 0.484 | 0.572 |

With fewer servers, a proposal of 8.4 KB, and the mean of rounds 2 to 4:

| chosen; labels p99 | 90% behind NAT | 95% |
| --- | --- | --- |
| equal fan-outs | 0.79; 1.00 | 2.50; 3.27 |
| fan-outs by rate, and at most 12 children of the root | 0.81; 1.26 | 1.16; 1.43 |
| **the same, and further holders relay** | 0.67; 0.87 | 1.06; 1.38 |

At 90%, all of the placement's relays are fast, so the rates change nothing. The p99 of 1.26 s in that row was not traced.

On real peers, on a loaded machine, with one run each: `live_fleet` with 400 peers chose proposals of 9.7 and 14.9 KB after 0.47 and 0.59 s, and had its p99 0.15 and 0.33 s later.
`vanishing_voters` with 200 peers and 10 servers took 13.4, 5.7, 3.0 and 2.6 s in rounds 1 to 4 while its proposer had 256 kbit/s, and 10.0, 5.6, 2.5 and 2.0 s once a faster worker proposed.

## Choices

- **The edges are apart from the placement.** No stored round depends on them, so they need no placement version. The placement still orders the peers and counts the relays.
- **Rates are rounded to two bits, and a slower replacement gives away only its own leaves.** Otherwise each dropout would move most leaves, and each move costs two handshakes.
- **Leaves are assigned in turn.** With consecutive blocks, a lost relay could have only thin children, which need 0.23 s each to fetch the proposal.
- **Chunks of one packet cost CPU time.** A real leaf spends 1.9 ms on seven frames, against 0.7 ms on two, but does so while the cores wait for the links. They did not improve the simulated p99,
  which the thin peers' packet losses set. They are kept for the 0.04 s that the decision gains.
- **A relay's timers are callbacks** (`Clock.call_at`). Each used to run every component's check. With cheaper sets in the replies, a relay's CPU time between its commit and `Decided` fell from 13 to 17 ms
  to about 10 ms, although it now sends more replies.
- **The delegate pushes, not the standby parent.** A standby would send ten copies in a row. The children of one relay have different delegates, and are connected to them.
- **The push is limited to transfers of 0.4 s.** The first version pushed up to 20 KB. With three fast servers for 200 real peers, a subtree was merely late, and 35 copies queued behind its chunks.
  Beyond the limit, a peer without any chunk fetches at once. With 48 KB, a lost relay then costs its thin children about a second (simulated).
- **Trailers go only to inner nodes.** On thin leaves they showed no gain, and were removed. Real traces show 0.35 s or more for a lost last packet, which a subtree should not wait for.

## Smaller labels

Bytes for the votes of 1,000 peers, seed 11:

| | changes | **ranked changes** | delta streams of a vote |
| --- | --- | --- | --- |
| `keyboard`, round 2 | 12,216 | 10,644 | 9,887 |
| round 4 | 6,784 | 6,038 | 5,848 |
| round 6 | 4,499 | 3,930 | 3,663 |
| `live_fleet_new_probes`, round 2 | 61,098 | 48,585 | 49,449 |
| decoding round 4, warm, ms | 0.09 | 0.13 | 0.3, [measured earlier](codec.md) |

Without a reference, the new probes take 46,832 bytes, but 1.7 ms to decode instead of 1.0. Round 1 takes 57,784 bytes against an order-0 entropy of 53,034, so it stays as it is.
Sorting the bitmap by previous label would save about 300 bytes more, for a sort of all probes on every peer. References to any earlier class of a group saved 50 bytes.

## Wrong guesses, and what was not built

- A balanced top, with a lower fan-out at the root, was expected to gain 25 ms. The last level limits the rate, so by calculation it gains nothing where all relays are equal.
- Sending to thin leaves last would bring the quorum 24 ms sooner (calculated), but ten thin peers lose a packet in each round, and need that time to recover.
- uvloop was suspected of joining a relay's chunks for each child, which would defeat their rotation. The version in use writes at once.
- Accepting a decision by its digests, while the labels are still spreading, would overlap the two phases and save about 0.15 s. A chosen round could then lose its only copy of the labels, so it was not built.
- Thin peers could postpone their commit, which the quorum rarely needs: 14 ms on 32 shared cores (calculated), but a hedge timeout whenever many peers drop out.
- A commit takes 1.3 ms of CPU time. Its two synchronous writes protect against a truncated WAL, so both stay.
- A hedge for large proposals would make the standby's own ten children late too, so the p99 would not gain (calculated).

## What remains

A real leaf spends about 6 ms of CPU time on a proposal of 10 KB: 1.9 on frames, 1.6 on checks, 1.3 on the commit, 0.6 on its reply and 1.1 on `Decided` and the response. A relay spends 24 ms.
For 1,000 processes on 32 cores that is 0.25 s, of which about half lies on the critical path. The acceptance harness also reads all responses on one thread.
Where servers are scarce, a fast relay sends 50 to 60 copies, so the labels of round 1 alone are over 30 V. No tree can lower that sum.
