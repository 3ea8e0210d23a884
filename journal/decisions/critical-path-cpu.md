# CPU on the critical path, and the round of ten peers

All runs are real processes on a 32-core virtual machine that other work kept at a load of 20 to 60, with Python 3.11.7.
Nothing here was measured at 1,000 peers.

## Problem

At 1,000 processes, `keyboard` took 55 ms of CPU a peer and round (target 50), and 1.60 times the bare server (target 1.5).
On 32 cores, a millisecond that every peer spends after the last vote adds up to 31 ms to the round. At 10 peers, a round
took 1.9 s against Flower's 1.5 s.

Run side by side at 100 peers, `f8d2ba2` took 52 ms, and this code, with the first four changes below, 65 ms. Stack samples
(39.4 against 46.6 ms; they miss about a quarter) spread the difference over the check of uploads by the delegate (1.4 ms),
h11 in place of httptools (1.3), authorization (1.1), the standbys (0.8), chain tags (0.5) and receipts (0.5). Each was
added for a reason that still holds.

## Profile and floors

`keyboard`, 120 peers, before the changes: thread CPU time around 50 functions, with its instrumentation, as the mean of a peer and
round. *Warm* is the best of 100 calls in one process, on the same votes; it is the floor for this code in Python.

| step | ms | calls | ms a call | warm |
| --- | --- | --- | --- | --- |
| Receiving: decryption and MessagePack | 8.7 | 70 reads for 48 frames | 0.13 | |
| Commits, in their thread | 5.3 | 6.8 | 0.78 | |
| Storing fragments | 4.9 | 29 | 0.17 | |
| Checks of timeouts | 4.3 | 9.5 | 0.45 | |
| Sending | 4.0 | 48 | 0.08 | |
| Encoding a vote | 3.8 | 1.2 | 3.1 | 1.3 |
| Collecting effects | 3.4 | 62 | 0.05 | |
| Counting a slice | 2.3 | 0.4 | 5.7 | 1.7 |
| Applying the decision, and the next attempt | 1.9 | 1 | 1.9 | |
| `gc.collect`, after the labels | 1.9 | 1 | 1.9 | |
| A delegate's check of an upload | 1.6 | 0.5 | 3.1 | 0.73 |
| The order of the probes, at warm-up | 1.2 | 1 | 1.2 | |
| Parity | 0.9 | 1 | 0.87 | 0.16 |
| Decoding labels and delta uploads | 0.8 | 1.6 | 0.49 | 0.16 |
| Writing HTTP responses | 0.8 | 4 | 0.20 | |
| SHA-256 of labels and uploads | 0.4 | 1.7 | 0.25 | 0.17 |

`perf` gives the interpreter 54%, the kernel 20% and NumPy 9%. A round has only 24,000 Python and built-in calls, so each takes
about 2 µs: a peer sleeps between its events, and wakes on cold caches. The cost follows the number of wake-ups and the
amount of code that each touches, and no function is worth more than 6%.

In `live_fleet` at 60 peers, with the changes, a peer spends 12.6 ms between the last submit and the labels: 1.7 to receive 17 segments,
1.4 in checks of timeouts, 1.3 in 1.6 commits, 1.1 to decode and verify the labels, 1.9 to apply the decision, and the rest in parts under 0.6.
In round 1, which rebalances and changes the codec, 3.5 ms pass from `Decided` to the response.

## Each change by itself

Two clusters side by side differ by more than these changes do. So six versions ran in one cluster of 60 peers, each on every sixth peer,
and six runs of 12 rounds rotated them. A regression of log CPU time on peer, run and version has a standard error of 0.4%. Each row
includes those above it, and shows its own step.

| change | CPU |
| --- | --- |
| Effects are collected only after a frame that has some | -1.6% |
| The admission row joins the next commit. It caches an entry of the closed set, and no answer waited for its fsync. | -2.7% |
| Records call the AEAD directly, not through the Noise library's cipher states | -1.1% |
| Cell log entries and recent decisions are decoded once | -1.0% |
| The vote store remembers that the disk has no closed set | -0.5% |
| **All** | **-6.9%**, 47.1 to 43.9 ms |

The estimates from the profile added up to 10%. The first change has a trap: work that `collect_effects` starts by itself must count in
`has_effects`. Announcing a decision moved there soon afterwards, and waited for the next event until `ad507c0`.

## Tried and not kept

By the same method, each against the code with all of the above; the standard error is 0.3%.

| idea | result |
| --- | --- |
| No timer for an incomplete frame | -1.1%, as an upper bound: the timer ends a transfer that stalls |
| `gc.freeze` after the start, and a threshold of 20,000 | -0.8%; it would keep a replaced `Peer` in memory |
| Effects at once after a timer or a commit, without `call_soon` | -0.3% |
| `os.stat` on strings in the check of the database's files | -0.3% |
| No fsync of the decision at warm-up | +0.2%; a wrong guess, since the admission's fsync had cost 2.7% |
| Building the next attempt after the labels are served | Not built. It moves 1.1 ms and saves none, and readiness depends on the attempt. |
| Sleeping between fragments, so that one wake-up reads several | Not built. It helps only while a whole cell votes at once, and delays the last vote. |

What remains is the protocol's number of frames (29 of fragments, 4 of probes) and of commits (5.8).

## Ten peers

A message trace of one round, seed 1: the two low-bandwidth peers dispersed their own votes until 1.02 s, the cell closed at 1.31 s, the
proposal left at 1.42 s, and the last peer had the decision at 1.93 s.

1. **A low-bandwidth holder uses its delegate for any vote.** Up to 16 peers, such a peer is a holder. With 5 slices, a slice exceeds the
   limit for batching, so it sent 22 KB itself instead of a delta of 4 KB. Median p99 of rounds 3 to 6: 1.95 to 1.4 s, one run each.
2. **A batch ends when its other voters have dispersed elsewhere.** On seed 2, one vote was small enough to be batched and the delegate's
   other votes were not. It waited 0.8 s for uploads that never came. The delegate is a holder, so their fragments tell it. 1.59 to
   1.14 s on that seed, one run each; seeds 1 and 3 did not have the wait.

`compare --workloads keyboard --peers 10 --seeds 1 2 3` ran the systems alternately, on `002c16d`: with the first change and those in
[hedges.md](hedges.md), but not the second. The last row ran minutes later, on a later commit. Median p99 of rounds 3 to 6, in seconds:

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| `f8d2ba2` | 1.94 | 1.72 | 1.91 |
| Flower | 1.56 | 1.33 | 1.43 |
| bare server | 1.44 | 1.22 | 1.31 |
| `002c16d` | 1.13 | 1.58 | 1.15 |
| with the second change | 1.21 | 1.14 | 1.18 |

A network of ten can beat the bare server because a low-bandwidth voter sends only the difference from its previous vote.
