# Where a round's time goes

All rows are `keyboard` at 1,000 processes. docs/performance.md has the current figures, and
baseline.md those of the baseline commit.

## Roofline

| limit | calculation | p99 |
| --- | --- | --- |
| Links | last upload (9 KB at 256 kbit/s) 0.37 s, dispersal 0.2 s, receipts and commit 0.17 s, tally 0.2 s, labels down 0.35 s, replies and decision 0.3 s | 1.6 s |
| Harness | 0.4 s to send 1,000 PUTs, and about 0.3 s to read 1,000 label vectors; the baselines pay neither | + 0.7 s |
| CPU | 1,000 peers × 60 to 75 ms / 32 cores, mostly in phases that cannot overlap the links' delays | 1.9 to 2.3 s |

At 100 processes the measured p99 is 1.3 to 1.4 s: the links' limit. At 1,000 the shared cores and the
harness add 1.5 to 3 s, depending on the host. Real phones do not share cores.

## Profile

Thread CPU time by function, mean per peer in round 4, with its instrumentation, on commit 759cbaf.
The machine had about 11 cores of other load.

| part | ms | calls |
| --- | --- | --- |
| HTTP (4 requests, 400 KB) and the event loop | 11.1 | |
| Encoding the vote, in 49 slices | 10.0 | 1.2 |
| Receiving: system call, decryption, MessagePack | 6.5 | 71 |
| SQLite commits, in their thread | 5.9 | 8 |
| Decoding slices | 5.4 | 50 |
| Sending | 4.3 | 62 |
| Coding labels and delta uploads | 3.6 | 1.8 |
| Coding, counting and merging partial tallies | 2.4 | |
| Ticks | 2.1 | 13 |
| Storing fragments | 2.0 | 43 |
| Parity | 1.0 | 1 |
| Other protocol code | 5.1 | |

The profile is flat, and each part takes 1.3 to 2 times as long as in a warm process: 1,000
interpreters share one cache. Half of Flower's time would need about 20 ms a peer.

## Each change by itself

Single runs on idle 32 cores, seed 3, commit 14b5ba5, in this order. The host was noisy: the first
and the last row are the same code, and differ by more than most changes do.

| variant | p99 of round 1, s | p99 of rounds 3 to 5, s | KB a peer | packets | CPU ms |
| --- | --- | --- | --- | --- | --- |
| all changes | 7.6 | 4.5, 4.7, 4.2 | 70 | 163 | 80 |
| baseline commit | 6.6 | 4.4, 4.5, 4.8 | 70 | 263 | 80–90 |
| without batching on delegates | 10.2 | 4.3, 4.0, 4.0 | 68 | 255 | 70–80 |
| without delta uploads | 6.2 | 3.8, 4.0, 4.1 | 71 | 167 | 70–80 |
| cells of 64 holders | 6.0 | 3.5, 3.4, 3.4 | 64 | 136 | 60 |
| without decoding during the commit, and with partial replies after 0.3 s | 6.3 | 3.9, 4.2, 4.0 | 69 | 159 | 70 |
| relay fan-out 10, no gather level | 7.2 | 4.2, 4.0, 4.1 | 70 | 162 | 70 |
| all changes | 6.5 | 3.8, 3.8, 3.5 | 69 | 156 | 70 |

Only the packet counts and the smaller cells are beyond the noise. The variant without batching still
warms only the delegates' connections, so its round 1 is slower than the baseline's. At 200 peers the
baseline's rounds took 2.2 s, and at 100 peers the changes together give 1.5 to 1.6 s.

## Timeline of a round

Commit `0fa32ac`, seed 3, round 4, with a timer around every event of every peer. The p99 was 2.66 s,
and a peer used 43 ms of CPU. The peers never got more than about 21 of the 32 cores; the link
emulator, the harness and a little other work shared the machine.

| seconds after the first PUT | step | cores that the peers use |
| --- | --- | --- |
| 0 to 1.0 | PUT, encoding, uploads, parity; 30 messages of fragments a peer | 20 |
| 1.0 to 1.2 | receipts, counting, the cells' commits | 8 to 16 |
| 1.2 to 1.6 | partial tallies, merges, labels | 23, falling to 2 |
| 1.6 to 2.0 | the proposal down the tree, and the replies up | 1 to 21 |
| 2.0 to 2.2 | the decision down the tree | 9 to 18 |
| 2.2 to 2.66 | the harness reads 1,000 label vectors | under 2 |

So a millisecond of CPU on every peer costs up to 50 ms of latency. In 52,000 stack samples, the
largest parts were encoding the vote (7%), sending (5%), storing fragments, counting and decrypting
(4% each), and parity (3%).

## Less work in the saturated second

400 peers on each of three idle 8-core machines, seed 3, in a different order on each. A figure is one
run's mean p99 of rounds 3 to 6, in seconds.

| variant | machine 1 | machine 2 | machine 3 | mean CPU, ms |
| --- | --- | --- | --- | --- |
| before | 3.16, 3.17 | 3.74, 3.52 | 3.56, 3.56 | 58 |
| A: probe order at warm-up; cached parity tables and delegates; fragments checked by message | 3.01, 2.89 | 3.45, 3.90 | 3.64, 3.55 | 59 |
| A, with a batch delay of 0.9 s for 0.4 s | 2.73, 2.98 | 2.95, 3.21 | 3.25, 3.17 | 53 |
| A, in a later series | 2.83 | 3.46 | 3.20 | 56 |
| **A, with a delay of 0.4 s that restarts with each item, up to 1.2 s**; that series | 2.90 | 3.35 | 3.05 | 54 |

- A is within the noise here. At 300 peers it gained 3, 11 and 15%, one run each. In a warm process,
  the parity of a vote fell from 0.80 to 0.29 ms. A costs 1.1 MB a peer.
- A fixed batch delay is a positive feedback: a slow burst is cut into more batches, whose fsyncs and
  log entries slow it further. The longer fixed delay gained most, but it adds 1 s to the
  acknowledgement of a phone that votes alone, which is the usual case in a real fleet. The restarting
  delay leaves that case as it was. It gained 3 and 5% on the slower machines and nothing on the
  fastest. Under a steady stream of votes, it can add 1.6 s to an acknowledgement (calculated).
- `SCHED_BATCH`, so that a wake-up preempts nobody, was a wrong guess: -5, +8 and +7% at 300 peers.

## Start-up

1,000 peers took 66 to 68 s to become ready, nearly all in imports, because the environment had no
bytecode. With bytecode compiled at installation they take 23 to 38 s.

## Gain over the baseline commit

Three alternating runs on one machine, rounds 3 to 6. The baseline's first run overloaded the link
emulator and is left out.

| | `d6ff1d6` | `520f3e9` | ratio of medians |
| --- | --- | --- | --- |
| p99, s | 4.70–6.22 | 3.72–4.72 | 0.75 |
| p99 of round 1, s | 8.0, 9.4 | 5.5, 5.5, 6.0 | 0.63 |
| CPU, ms | 90–124 | 65–76 | 0.68 |
| mean peak PSS, MB | 48.6 | 35.9 | 0.74 |
| mean upload, KB | 68–71 | 73–76 | 1.07 |
| upload of thin peers, KB | 17–18 | 4.5–7.0 | 0.30 |
| worst upload, KB | 383–451 | 244–263 | 0.58 |

A later comparison on a faster host, again without one baseline run that overloaded the emulator:

| | `d6ff1d6` | `afcd5e0` | ratio of medians |
| --- | --- | --- | --- |
| p99, s | 4.15–4.48 | 2.50–3.07 | 0.62 |
| p99 time to acknowledgement, s | 2.77–3.20 | 1.50–2.06 | 0.56 |
| CPU, ms | 69–82 | 37–46 | 0.57 |

Hosts differ more than most changes do: Flower took 6.88 s on the first and 4.80 s on the second, while
the bare server, which the links limit, took 1.94 and 1.78 s. So the host, and not only the code, is why
the targets for CPU and against the bare server went from missed (65 to 76 ms, 2.2 ×) to met. Against
Flower the ratio went from 0.61 to 0.55. Only ratios from one machine compare.

## What remains of each miss

| miss | what remains |
| --- | --- |
| p99 against Flower | 0.24 s, or about 5 ms of CPU a peer. In the timeline above, the first second is bound by CPU with a flat profile, and the harness takes 0.3 s to send the votes and 0.4 s to read the labels, which Flower does not pay. Cells of 64 holders would gain about that much, at a cost in durability (dispersal.md). |
| Mean upload of `random_votes` | Parity and the incompressible labels. The target and the durability promise exclude each other (code-rate.md). |

On `0fa32ac`, `cell_leader_killed` took 13.4 s more than a normal round, round 1 of `mass_dropout` took
19.6 s, and `wrong_hints` took 1.9 ×. failure-detection.md and link-rates.md have the causes and the fixes.

## Not tried

- A tick of 1 s.
- Sending partial tallies before the cell's commit. It could hide 0.2 s, but a task's output would no
  longer be a function of the closed sets.
- Delta uploads for 1 Mbit/s voters: 3.9 KB against 18.7 KB, for about 5.5 ms.

## Memory over many rounds

On a8ac6f0 the mean PSS of 20 peers rose from 47 MB in round 10 to 68 MB in round 300. The roles of
an ended attempt are reference cycles with few objects and large arrays, so the collector's
thresholds, which count objects, were rarely reached. The driver now collects 0.8 s after each final
round. With 3 peers, the mean anonymous memory in rounds 10, 50, 100, 150 and 200 was 51, 70, 79, 81
and 82 MB before, and 53, 52, 52, 52 and 52 MB after. A collection costs 1.4 ms (runtime-cost.md).
