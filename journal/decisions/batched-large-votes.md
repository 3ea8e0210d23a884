# Large votes in a burst

## Problem

In `mass_dropout`, the last of 1,000 votes of 94 KB was acknowledged after 7.5 s without any fault. A trace of round 3 (`1a01f7e3`, 700 peers) had 156 s of CPU time up to then, and the cores were busy throughout.
Three fifths of the frames were fragments: 64,000, and 96,000 in round 1. Each medium holder sent its own vote in 100 frames, over connections that it opened only for that.

A thin voter's upload also takes 3.2 s. Its dispersal began only afterwards, and the loss of its delegate cost all of it again.

## The floor

Calculated for a cell of 38 fast holders (5,000 kbit/s), 62 medium ones (1,000) and 25 thin voters (256). V is one vote, and its fragments are 2 V.

| step | s |
| --- | ---: |
| a thin voter's upload | 3.15 |
| its 50 parity fragments, which need the whole vote, from a fast delegate | 0.2 |
| receipts, the entry and the acknowledgement | 0.3 |
| **the last acknowledgement** | **3.65** |

So the other 100 votes have 3 s of *slack*. The fast uplinks need 1 s for them.

## Design

1. **Medium holders upload to fast delegates** (`placement/delegation.py`), each of which sends every holder one frame for all of its votes (`vote_batch.py`). A voter gets the delegate with the fewest bytes,
   labels included, and none if that would finish after the slack. Thin voters get different delegates. Fragments of over 7,300 bytes share no frame, so such votes go as before.
2. **A thin voter uploads in parts**, and its delegate forwards each slice at once (`upload_parts.py`). Only the parity is left when the upload ends.
3. **A second upload is parity.** Its delegate fetches the forwarded slices from the surviving holders, and has the vote after any 50 fragments. The voter paces it, and stops when told (`part_sender.py`).
4. **A thin voter connects to its delegate when the height begins.** After large labels the warm-up waits about 3 s, and the next round began before it.
5. **A delegate that has measured under half of its registered rate returns a medium voter's vote.**

Cells, slices, fragments and the rule for an admission are unchanged. All five need cluster version 8, except the fourth.

## Each change by itself

Simulated without CPU time: `random_votes`, 250 peers, one round, each change switched off in one build. So these are the links' times.

| change | without | with |
| --- | --- | --- |
| 1: frames of fragments, and connections, of a mean peer | 99; 98 | 49; 71 |
| 1: last acknowledgement, s | 3.81 | 3.84 |
| 1: upload, mean and worst, V | 4.09; 12.2 | 4.43; 14.3 |
| 1: thin voters on different delegates; last acknowledgement, s (two builds) | 4.10 | 3.84 |
| 2: last acknowledgement, s | 3.84 | 3.69 |
| 2 and 3: 30% are killed at 3.0 s; the last cell closes, s (seeds 1 to 3) | 7.86, 7.80, 7.20 | 6.02, 5.39, 5.44 |
| 3: only its pacing and its stop | 7.66, 7.69, 5.41 | the same |
| 4: a round 1.8 s after a rebalance; labels, s | 5.61 | 5.32 |
| 5: 125 peers with each other's rates; labels of round 1, s (seeds 1 and 2) | 50.8, 65.4 | 36.7, 60.3 |

The first change gains only CPU time. Counts from 250 traced peers on a busy machine, round 1 of `random_votes` up to the last admission:

| | before | with the first change |
| --- | ---: | ---: |
| frames of fragments | 23,400 | 12,400 |
| all frames | 28,900 | 16,800 |
| pairs of peers that exchanged a frame | 10,300 | 6,300 |

Timed against its parent, in `mass_dropout` with 250 peers on 8 cores of an otherwise idle machine, three seeds. The host was contended in the first.

| change | figure | parent | with it |
| --- | --- | --- | --- |
| 1 (`2d7d4a10`) | round 1: CPU time of a peer, ms | 221, 223, 242 | 185, 167, 187 |
| | round 1: labels at p99, s | 13.45, 10.47, 12.54 | 13.74, 9.78, 11.68 |
| | round 1: worst upload, V | 17, 15, 15 | 22, 20, 20 |
| 2 and 3, not yet paced (`9c723143`) | round 1: labels at p99, s | 13.33, 8.94, 11.63 | 12.77, 9.75, 11.25 |
| | round 2 | 12.33, 10.35, 12.10 | 10.99, 8.96, 11.08 |

So the gains in CPU time and in round 2 are shown, and those in round 1's time are within the noise: the restores then took most of it. The pacing and changes 4 and 5 were compared only in the simulator.
[The performance page](../../docs/performance.md) has the times of 1,000 peers.

## What it costs

- The mean upload grows by 0.35 V, and the worst by 2 V (simulated) to 5 V (real, with a kill). Fast peers now send all fragments.
- A medium voter can lose its delegate. It then uploads for 0.8 s more, while the thin voters resume.
- With shuffled rates in the roster, round 1 takes 36.7 and 60.3 s against 33.6 and 57.6 s without any batching. From round 2 on it is faster.
- Without CPU time, the median acknowledgement comes 0.6 s later, since it falls into the leader's next batch. On 250 real peers it came earlier.
  `mass_dropout` kills at the median in round 2, so **that fault now comes at another stage**: at the close in the simulator, and during the thin voters' parity on real peers. It used to interrupt their uploads.
- Simulated fleets of 5, 10, 20 and 60 peers, and one with 60% behind NAT, are as fast or 0.1 s faster. `keyboard` is unchanged, and `live_fleet` with 200 peers differs by under 0.15 s either way.

## Options that were not built

Calculated for one cell, which sent 12,500 frames of fragments, and now sends about 6,200.

| option | frames | why not |
| --- | ---: | --- |
| 16 delegates for all votes | 3,600 | Each sends 16 V of fragments, and the last acknowledgement comes 0.5 s later wherever peers have their own cores. |
| Relays delegate their own votes too | 4,100 | The other delegates send 2.5 V more, and end just as the thin votes do. |
| Voters send bundles to 6 of 36 forwarders, which merge them | 1,200, and 2,500 of thin votes | Every fragment is sent twice: 1.6 V more a peer. It needs a second recovery path. |
| Cells of 50 holders | 3,100 for as many voters | A random loss takes some cell's majority far more often ([dispersal](dispersal.md)). |
| Streaming the vote by columns, so that the parity overlaps too | 8,700 | It saves 0.1 s of a link, and doubles the frames of the last second. |
| The delegate mirrors an upload to standbys | | With two, about 4 of 140 thin voters lose all three, and the round waits for one. |

## Failures and wrong guesses

- **Half of the frames was not half of the CPU time.** A frame woke its receiver for each packet, and batched frames have more packets. The transport now lets the kernel collect them.
- **Using the delegates of small votes** was the simplest form. It gave relays as many votes as other delegates, and the worst peer sent 16.2 V in place of 14.6 V. It also reserved capacity for absent voters,
  so after a dropout a third of the medium holders had no delegate.
- **An entry as soon as a third of the votes are durable** acknowledged the median vote 0.65 s earlier. No round ended sooner, and each holder paid a frame and an fsync, so it was reverted (`67f3c6c6`).
  It also moved the fault of `mass_dropout` 0.65 s ahead, into the thin uploads. The rows above with a kill at 3.0 s were measured with it.
- **The unneeded rest of a second upload was thought harmless.** It filled the thin uplink for 2 s, and the voter's announcement to a new leader waited behind it. That cancelled the gain in two of three seeds.
- **A third upload sent the slices again**, which the holders had. One voter of a traced round had chosen a second dead delegate, and was the last.
- **A batch waited although its delegate's uplink was the limit**, because the slack counted only the awaited votes. That was found by reading, and has no measured gain.

## What stands in the way

On 250 traced peers, 99% of round 1's votes were acknowledged after 4.3 to 4.6 s in five runs, against 7.5 s in one run before. The machine was busy, and these builds have other gains in CPU time too, so that is no timing. Beyond the floor of 3.65 s:

- The uploads leave 0.3 to 0.6 s after the submits, since all peers parse, encode and save their votes at once.
- The leader's five batches take a fifth of the remaining 20 s of CPU time. Its requests also find outages, so they were kept.
- After a kill, a voter needs 0.7 to 1.3 s to select and reach another delegate. Its first part takes 0.4 s, and the holders' answers 0.5 to 1 s beside the restores. The cell then waits up to 0.9 s for a batch.
