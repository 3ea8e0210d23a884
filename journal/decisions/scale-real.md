# 40,000 real processes

## Problem

0.1.0 had been sized in the simulator only. On real processes, 250 on each 8-core machine, its first round took 12 to
13 s at 12,000 peers, the proposer downloaded 950 KB a round, and each of 40,000 peers held 15 MB of decoded genesis.
The simulator had exact link hints, a core for each peer and simultaneous votes, so it showed none of that.

All runs are of `large_fleet` on virtual AMD EPYC machines, whose speed varies by up to a factor of 2. **Each figure is
from one run**, and changes landed in groups, so a gain is that of one change only where it says so. V is 93,750 bytes.
benchmarks/results/scale.jsonl has the rounds at 40,000 peers. [scale-decision.md](scale-decision.md) continues from here.

## Causes and gains

| cause | change | before | after |
| --- | --- | --- | --- |
| Every peer decodes the genesis | Members stay encoded, beside four NumPy columns | one idle peer of 40,000: 22.3 MB more than one of 500 | 7.3 MB more (alone) |
| A decision lists each corrected rate | One byte for each index, deflated | 70% corrected: 171 KB | 6.7 KB for equal rates, 24 KB for rates spread over 6 octaves (alone) |
| Applying it copies the registry | It copies one column | 187 ms | 15 ms, with the placement (alone) |
| Every holder dials its cell at once | 8 warm-up dials at a time | 23,326 failed connections at 12,000 | Not isolated. 74 suspicions in round 1 at 12,000, and 736 in the round after the rebalance |
| Reports are not merged, and relay replies are fleet-wide bitmaps | [Merged reports](report-tree.md); positions in the subtree | proposer's download at 4,000: 2.7 to 3.0 V | 0.9 V |
| A slow poll sends a partial reply every 40 ms | The delay is half of the poll's age | 418 replies to the proposer in one round, at 4,000 | 144 at 12,000, and 244 at 40,000 |
| A silent executor is looked for after 1.5 s | After the hedge timeout | with dropouts, 1.3 to 1.9 s more at 4,000 | 0 s more at 12,000; 0 to 1.0 s at 40,000 |
| Uplink samples concentrate on few peers | No leaders, even offsets, and an early end on a fast link | worst download at start-up: 16.2 V at 12,000 | 12.5 V at 40,000 |
| A preempted cell leader waits up to 2 s | Up to 0.25 s | last acknowledgement 3.2 and 3.6 s after the last submit; p99 4.0 and 4.5 s | 1.7 and 2.2 s; p99 2.5 and 3.0 s, on other machines |

Options that were not built:

- **Mapping the genesis file.** Its 2.6 MB would be shared between the processes of one machine, which helps a test and no
  phone, and a file that is overwritten would change keys under a running peer.
- **A bitmap for each rate** in a decision. It is as small for one rate, but takes 5 KB for each further one.
- **A fixed interval between dials** had worked in a prototype. It makes an idle network wait too, so the next round's
  frames would pay for handshakes. A window follows the load.
- **`malloc_trim`** returns 1.8 MB at 40,000 peers, but exists only in glibc.
- **Faster `PeerSet` codecs.** At 40,000 indices, encoding takes 70 to 290 µs and a membership test 1.6 µs. Positions took
  the fleet-wide sets out of the frequent messages, and converting a set costs a few NumPy calls.

## The runs

p99 seconds from the last submit to the labels. A plus sign adds one commit's change to another commit.

| commit | peers | round 1 | calm | dropouts | 30% killed |
| --- | --- | --- | --- | --- | --- |
| `7f3cc21`, before the standbys | 500 | 1.0 | 0.6, 0.7 | 5.5, 7.5 | 1.8 |
| `b2e2349` | 1,000 | 1.9 | 1.4, 1.3 | 3.0, 1.3 | 1.7 |
| | 4,000 | 2.6 | 2.2, 2.0 | 3.7, 3.4 | 2.3 |
| `fe6ff7c`, counters | 4,000 | 2.7 | 2.0 | 3.9 | 2.4 |
| `e0aef28`, counters | 12,000; three histories were lost, so the check is incomplete | 6.0 | 3.0 | 3.0 | 5.1 |
| | 4,000, 60% outbound-only | 3.2 | 1.2, 1.5 | 1.4 | 27.0 |
| `19d69ca` + `8df6cdf` | 1,000 | 1.8 | 1.4, 1.2 | 1.3, 1.9 | 1.4 |
| | 40,000 | 7.5 | 4.5, 4.0 | 4.9, 4.2 | 18.2 |
| `38756f2` + `be5142a`, counters | 40,000 | 6.0 | 3.0, 2.5 | | |

"Counters" marks a build that counted messages by type, which costs some CPU time. In round 2 of the last run, one
machine began 8.8 s late; its labels came 1.1 s after that machine's last submit, and the table leaves the round out.

## Wrong guesses

- **The leaders get the uplink samples**, because they are connected and so answer first. Excluding them only moved the
  1.3 MB to other holders. Random offsets were the rest of the cause.
- **The tree makes the large fleet slow.** From the last acknowledgement to the first labels takes 0.4 s at 40,000 peers, and
  0.2 s at 1,000. The time goes to the slowest of 312 cells: with 31 processes on a core, some leader is always a second
  late, and its standby takes over. There are 12 to 16 such adoptions in each round.
- **Two cached layouts instead of four would reach 45 MB.** The mean is 47 to 52 MB. An idle peer of a small network has 31 MB
  of anonymous memory, and growth stays at about 1 MB a round for the first rounds.

## What remains

| figure at 40,000 peers | target | measured | cause |
| --- | --- | --- | --- |
| calm p99 | 2 × 1.3 s | 2.5 and 3.0 s | the slowest cell, as above |
| round 1 | 3 s | 6.0 s | The first peers have labels after 2.9 s. Then the machines are saturated; probably by decoding labels and by the rebalance's handshakes. |
| 30% killed | 15 s | 18.2 s | Not traced. The round began 1 s after a healed partition's round had ended, with a rebalance. It took 5.1 s at 12,000. |
| the same, 60% of 12,000 outbound-only | 15 s | 27.7 s | The straggler timeout. A cell that has lost both connected leaders cannot tell which outbound-only voters are running; see hedges.md. |
| after a heal | 15 s | 20.8 s | Not traced. The last votes were acknowledged 17 s after the heal. It took 12.6 s at 12,000. |
| connections | 512 | 419; 893 after the heal | Only idle connections are closed. |
| worst peer | 10 V; 12 V at first | 6.5 V; 13.9 to 17.5 V in round 1, 12.7 V at start-up, 18.3 V after the heal | In round 1, a delegate that also relays the 86 KB of first labels 6 times. |
| the proposer, against 4,000 peers | 1.5 × | upload 1.3 to 1.5 ×; download 2.5 to 3.1 × | 80 KB of reports and 26 KB of relay replies a round, which are bitmaps, sent several times. |

At start-up the proposer downloaded 1.0 MB, against 10 MB before: 565 KB of sets in freshness requests, and 436 KB of relay replies.

With 60% of 12,000 peers outbound-only, the worst peer has 10 to 12 V in a later round and 28.6 V in round 1. At 90% the
load is not spread at all: simulated with 3,000 peers, the worst peer has 1,505 connections, and 42 V each way in round 2. That
needs cells whose number follows the voters, not the holders, and a leader that does not talk to every voter.

## The simulator against these runs

With a core for each peer, round 2 took 0.37 s at 1,000 peers and 0.40 s at 4,000: 3 to 5 times too little.
[sizing-model.md](sizing-model.md#shared-cores) has the missing physics, and the comparison since.
