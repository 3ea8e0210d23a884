# Latency on real processes

## First series

Every run, in order, on 32 otherwise idle virtual cores. [Performance](../../docs/performance.md#method) has the method.
The plan was three alternate runs of every system. A live-fleet run takes 4 to 7 minutes and the machines were
available for 70, so only `live_fleet` ran three times, on three successive commits.

| commit | workload | peers | seed | p99 s, by round | voters, lowest | aborts | checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f8d2ba2 | `live_fleet` | 1000 | 1 | 18.51, 14.26, 10.70, 11.25, 10.15, 10.79 | 972 | 0 | pass |
| ae06db3 | `live_fleet` | 1000 | 1 | 5.34, 3.67, 8.17, 3.91, 3.10, 3.40 | 976 | 0 | pass |
| ae06db3 | `live_fleet_control` | 1000 | 1 | 4.90, 2.38, 2.19, 2.67, 2.07, 2.11 | 1000 | 0 | pass |
| bare_server | `live_fleet_control` | 1000 | 1 | 2.87, 1.60, 1.74, 1.30, 1.47, 1.76 |  | 0 | pass |
| flower | `live_fleet_control` | 1000 | 1 | 5.12, 3.42, 3.82, 2.66, 2.92, 3.62 |  | 0 | pass |
| 879a389 | `mass_dropout`* | 1000 | 1 | 19.44, 26.18, 6.90 | 700 | 0 | pass, emulator overloaded |
| 879a389 | `partition_heal`* | 1000 | 1 | 23.39, 56.06, 33.94, 53.53 | 700 | 0 | pass |
| 879a389 | `live_fleet` | 1000 | 2 | 5.65, 3.40, 2.90, 2.58, 2.75, 3.37 | 975 | 0 | pass |
| 81d68e5 | `live_fleet` | 1000 | 3 | 6.10, 5.17, 3.44, 2.87, 11.17, 2.43 | 978 | 0 | pass, emulator overloaded |
| 81d68e5 | `live_fleet_new_probes`* | 1000 | 1 | 3.96, 4.95, 4.21, 6.37, 4.75, 5.73 | 977 | 0 | pass |
| 81d68e5 | `random_votes`* | 1000 | 1 | 11.16, 10.48, 9.98 | 1000 | 0 | pass |
| 81d68e5 | `mass_dropout_silent` | 1000 | 1 | 25.70, 39.48, 9.26 | 700 | 0 | pass |
| 81d68e5 | `keyboard` | 1000 | 1 | 4.67, 2.99, 2.98, 2.92, 2.82, 3.07 | 1000 | 0 | pass |
| bare_server | `keyboard` | 1000 | 1 | 3.11, 2.00, 1.88, 1.82, 1.86, 1.83 |  | 0 | pass |
| 81d68e5 | `keyboard` | 10 | 1 | 5.59, 2.27, 1.91, 1.98, 1.92, 1.95 | 10 | 0 | pass |
| flower | `keyboard` | 10 | 1 | 2.32, 1.63, 1.56, 1.57, 1.51, 1.46 |  | 0 | pass |

\* Run and checked by an independent harness that has the same workloads and is not in this repository.

### How far the runs compare

- Each commit had its own machine of the same type. f8d2ba2 and the baselines of the live fleet ran beside ae06db3
  only; those of `keyboard` ran beside 81d68e5.
- The emulator reported overload twice: 5.1% of the packets were late in `mass_dropout`, and 1.8% in `live_fleet`
  seed 3. The virtual cores were waiting for their host, 785 and 288 core-seconds in the two batches of runs. Both runs
  are kept.
- The offline check of the silent `mass_dropout`, and that of `keyboard`, overlapped the first 20 and 45 s of the next
  run, at the lowest priority.
- Flower's `keyboard` at 1,000 peers was stopped after 71 s, when the machine's time ended. It has no result.
- `latency.jsonl` (at b31c2cf) is a reduced copy of each run's summary: times to 10 ms, bytes to 1 KB, and ten quantiles for each
  steady round (5%, 15%, ... 95%) instead of 101. So the plot lacks the tail above 95%.

### What the runs show

- **The median of `live_fleet`** is 3.24 s over all twelve steady rounds, and 2.89 s over the eight after 131128c, which
  replaces a lost leader sooner. The seeds differ too, so that is not the change's gain by itself.
- **Two slow rounds, of different shapes.** In seed 1, round 3, every peer waited: p5 was 7.65 s and p99 8.17 s. That was
  before 131128c. In seed 3, round 5, p95 was 2.93 s and p99 11.17 s: the decision was on time, and between 1% and 5% of the
  peers received it late. Neither round was traced.
- **`mass_dropout` is no faster than in 0.1.0**, whose rounds took 14, 23 to 31 and 7 s in earlier runs. Round 1 is slower,
  though with an overloaded emulator. Silent losses cost 6, 13 and 2 s more than resets.
- **A heal still takes 26 s** after either 50/50 partition (0.1.0: 32 and 54 s), and one peer received 17 and 23 MB
  (0.1.0: 24 to 37 MB). The mean upload of those rounds was 18 and 29 V.
- **`keyboard` looks slower than in 0.1.0**: 2.95 s against 2.64 s, or 1.60 against 1.48 times the adjacent bare server,
  with 55 ms of CPU against 37 to 46. The two did not run alternately, and the seeds differ.
- **Starting 1,000 peers** took 21 to 42 s, and 43 s in the one run of f8d2ba2.

### Not measured

`live_fleet` on half of the cores; f8d2ba2 on anything but `live_fleet`; one peer's start; catching up after 1,000
rounds; reading a tally; CLI and client calls at ten times the usual size.

## Second series

Every run, in order. All passed their checks, and no round aborted. The published figures are those of a2a6ec0. A traced
run logs every frame, which costs some CPU. One more traced run never started, through a fault of the tracer.

| machine | commit | workload | peers | seed | p99 s, by round | late packets | steal, core-s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | d161e3d, traced | `live_fleet` | 1000 | 3 | 6.11, 4.21, 9.41, 4.56, 2.98, 2.35 | 0.01% | 23 |
| 2 | 87b807e, traced | `mass_dropout` | 1000 | 1 | 16.16, 24.89, 7.04 | 0.35% | 82 |
| 2 | f8d2ba2 | `mass_dropout` | 1000 | 1 | 13.88, 34.00, 6.88 | 0.07% | 9 |
| 2 | 87b807e | `keyboard` | 1000 | 1 | 4.69, 2.82, 2.94, 2.90, 3.10, 3.04 | 0.00% | 5 |
| 2 | f8d2ba2 | `keyboard` | 1000 | 1 | 4.41, 2.66, 2.84, 2.62, 2.63, 2.51 | 0.00% | 5 |
| 2 | bare_server | `keyboard` | 1000 | 1 | 3.21, 2.04, 1.96, 1.85, 1.92, 1.84 | 0.00% | 1 |
| 3 | 8851d8a, traced | `keyboard` | 1000 | 1 | 11.22, 5.11, 4.70, 4.86, 5.99, 6.78 | 5.95%, **overloaded** | 315 |
| 3 | 8851d8a, traced | `live_fleet` | 1000 | 3 | 6.08, 3.48, 4.36, 1.86, 6.46, 2.26 | 0.28% | 197 |
| 4 | 0b57391, traced | `partition_heal` | 1000 | 1 | 23.93, 49.20 (heal 19.1), 25.84, 40.26 (heal 9.6) | 1.01%, **overloaded** | 593 |
| 4 | 0b57391, traced | `mass_dropout` | 1000 | 1 | 15.80, 26.72, 10.27 | 3.34%, **overloaded** | 341 |
| 4 | 0b57391, traced | `mass_dropout_silent` | 1000 | 1 | 21.14, 34.69, 10.43 | 0.66% | 197 |
| 5 | 636e32e, traced | `partition_heal` | 1000 | 1 | 22.18, 45.51 (heal 15.4), 23.08, 41.06 (heal 9.7) | 0.04% | 79 |
| 5 | 636e32e, traced | `mass_dropout` | 1000 | 1 | 15.18, 20.78, 8.70 | 0.01% | 27 |
| 6 | flower | `live_fleet_control` | 1000 | 2 | 8.72, 14.90, 9.96, 8.66, 10.16, 6.27 | 11.01%, **overloaded** | 2433 |
| 6 | bare_server | `live_fleet_control` | 1000 | 2 | 2.57, 2.01, 1.81, 1.40, 1.68, 1.71 | 0.89% | 28 |
| 6 | flower | `keyboard` | 1000 | 1 | 13.97, 5.74, 5.28, 5.16, 9.97, 8.84 | 0.54% | 259 |
| 6 | flower | `keyboard` | 10 | 1 | 2.33, 1.63, 1.55, 1.57, 1.52, 1.46 | 0.00% | 0 |
| 7 | a2a6ec0 | `live_fleet` | 1000 | 1 | 5.54, 2.63, 2.70, 2.42, 2.33, 2.97 | 0.03% | 19 |
| 7 | flower | `live_fleet_control` | 1000 | 1 | 4.15, 2.97, 3.05, 2.63, 2.85, 3.03 | 0.02% | 4 |
| 7 | a2a6ec0 | `keyboard` | 1000 | 1 | 4.49, 2.87, 3.00, 2.91, 2.77, 2.97 | 0.00% | 2 |
| 7 | a2a6ec0 | `live_fleet_control` | 1000 | 1 | 5.12, 3.06, 2.63, 2.10, 2.06, 2.06 | 0.00% | 3 |
| 7 | a2a6ec0 | `keyboard` | 10 | 1 | 2.37, 1.34, 1.20, 1.16, 1.12, 1.08 | 0.00% | 0 |
| 8 | a2a6ec0 | `live_fleet` | 1000 | 2 | 5.53, 3.47, 2.79, 2.77, 2.70, 2.64 | 0.02% | 6 |
| 8 | a2a6ec0 | `mass_dropout` | 1000 | 1 | 12.99, 25.51, 7.93 | 0.07% | 10 |
| 8 | a2a6ec0 | `partition_heal` | 1000 | 1 | 17.79, 46.34 (heal 15.6), 22.91, 40.14 (heal 11.7) | 0.00% | 26 |
| 8 | a2a6ec0 | `mass_dropout_silent` | 1000 | 1 | 20.36, 33.94, 9.27 | 0.00% | 5 |
| 8 | a2a6ec0 | `random_votes` | 1000 | 1 | 11.55, 9.80, 9.85 | 0.01% | 25 |
| 9 | a2a6ec0 | `live_fleet` | 1000 | 3 | 5.87, 5.61, 4.31, 2.54, 3.79, 3.01 | 0.13% | 57 |
| 9 | a2a6ec0 | `live_fleet_new_probes` | 1000 | 1 | 3.42, 3.76, 4.47, 5.13, 4.48, 5.82 | 0.57% | 134 |
| 9 | a2a6ec0 | `live_fleet_16_cores` | 1000 | 1 | 5.88, 2.70, 2.60, 2.72, 2.80, 3.51 | 0.05% | 29 |
| 10 | cea2f6a | `live_fleet` | 1000 | 1 | 5.89, 2.41, 2.75, 2.52, 2.50, 3.14 | 2.83%, **overloaded** | 502 |

### How far the runs compare

- The last run checks that intermittent peers, which came after a2a6ec0, did not slow this workload: its median is 2.64 s,
  against 2.56 s with the same seed.
- The machines are of one type, and only runs with the same number were adjacent. The plan of three alternate runs of each
  system again did not fit: the first 75 minutes went mostly to traces.
- **The emulator's overload comes from the host of the virtual machine.** In the five overloaded runs, 77 to 100% of the
  late packets fell in 0.2 s intervals with more than 3% steal time. The wrong guess was competition from the peers: the emulator
  already has real-time priority, and the CPU-bound `keyboard` has 0.00% late packets without steal. Nothing in the guest prevents it.
- `latency.jsonl` has the runs of a2a6ec0, and those of f8d2ba2 and the baselines from both series. It omits Flower's overloaded
  run, which would flatter tallynet. Flower's only `keyboard` at 1,000 peers is valid by the emulator's rule, but had up to 31% steal,
  so the docs compare with its best round.
- The file is reduced as before. The second series has twenty quantiles for each round (2%, 7%, ... 97%), the first ten.
- The bare server's time depends on the seed. The control is 1.30 times the bare server's run of the same seed, and 1.23 times
  the median of both its runs; the docs give the first. `live_fleet` is 1.6 times either way.
- An offline check overlapped the next run's start-up in a few cases, at the lowest priority.

### What the traces show

A path was followed backwards from the decision, through the last frame that each sender had received. That is a heuristic.
Seconds count from the last submit.

| `live_fleet`, seed 3 | last close | proposal | decision | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| d161e3d, round 3 | 5.97 | 8.27 | 8.81 | 9.14 | 9.41 |
| d161e3d, round 4 | 1.05 | 1.68 | 2.16 | 2.40 | 4.56 |
| d161e3d, round 6 | 1.21 | 1.63 | 2.03 | 2.24 | 2.35 |
| 8851d8a, round 4 | 0.72 | 1.13 | 1.58 | 1.78 | 1.86 |
| 8851d8a, round 5 | 1.43 | 5.60 | 6.03 | 6.37 | 6.46 |

- **CPU does not limit `live_fleet`.** The machine is 16 to 36% busy after the last submit, and half of the cores cost 0.2 s.
- **An ordinary round:** the last upload takes 0.3 to 0.85 s, its fragments 0.2, the close 0.2, the tally 0.4 to 1.2, the
  proposal 0.4 to 0.55, and the labels 0.3 to 0.4. A count of 57 KB takes 0.6 s from a medium link, and 0.2 s from a fast one.
- **Slow rounds had three causes.** A cell closed 5 s late. About 1% of the peers got no decision until the cut-off peers returned, at
  12 s. Neither recurred in the trace of 8851d8a. In the third, a medium peer restored votes in three serial passes, for 4 s.
  The slow rounds of a2a6ec0 (seed 3: 5.6, 4.3 and 3.8 s) were not traced.
- **Bytes:** of 160 to 178 KB a peer, 90 are `StoreFragments` and 35 to 50 are headers. About 80 fast peers send over 10 V: delegates
  1.0 to 1.3 MB of fragments, and leaders about as much in small messages and their headers.
- **`keyboard` is slower than in 0.1.0**: 2.99 against 2.63 s in adjacent runs. It is CPU-bound, and a peer's round takes 52 ms
  instead of 40. The acknowledgement has 0.25 s of the difference.
- **`mass_dropout`** (636e32e, round 2): the cells close at 11.5 s, restoring votes takes until 15.0, and a proposer on a medium link needs
  5.4 s for its 64 KB proposal; a fast one needs 1.5 to 2.4 s. Round 3 has no fault. A thin peer's upload of a whole vote takes over 3 s of
  it, and it is 1 s slower than in 0.1.0, with 129 ms of CPU against 90.
- **A heal** (636e32e): in round 2 the cells close 8 to 12 s after it, with 130,000 pulled slices. In round 4 the proposal
  follows after 6 s, and the worst peer receives 5.7 MB of `FragmentsReply`.
- **New probes** (not traced): p50 is 2.9 to 3.4 s and p99 4.5 to 5.8 s, so the miss is mostly in the tail.

## The fast round beside the release

Commit `e6549683`, the previous release `c73fe01` and the bare server ran in turn on one machine, on three new seeds. The table has the p99 of each round from round 2 on.
No run had a violation, an abort or an overloaded link emulator.

| `live_fleet` | `e6549683` | `c73fe01` | bare server |
| --- | --- | --- | --- |
| seed 9501 | 1.49, 3.10, 1.44, 1.31, 1.31 s | 14.3, 14.6 s | 1.83, 1.65, 1.39 s |
| seed 9502 | 1.58, 1.37, 1.66, 1.35, 1.30 s | 11.6, 11.9 s | 1.73, 1.61, 1.69 s |
| seed 9503 | 1.68, 1.49, 1.50, 1.44, 1.43 s | 14.4, 14.9 s | 1.70, 1.54, 1.30 s |
| round 1, which has no labels to compress against | 4.4 to 6.5 s | 10.9 to 13.4 s | not timed |
| mean upload; worst peer, after round 1 | 1.6 to 1.8 V; 15 to 18 V | 1.9 to 2.0 V; 21 to 26 V | 0.3 V |
| peak PSS: mean; worst peer | 43; 71 to 79 MB | 40; 52 to 55 MB | |

The time is level with the bare server's, which is the target. The upload's targets, 1.7 V on average and 10 V for the worst peer, are missed.

## After live changes and the registry on disk

`4b5cfec3` and `06c7ddb3` ran in turn. The p99 is from round 1 on.

| seed | `4b5cfec3` | `06c7ddb3` |
| --- | --- | --- |
| 9711 | 4.18, 1.71, 2.48, 1.35, 1.25, 1.28 s | 4.49, 3.04, 1.89, 1.35 s |
| 9712 | 5.37, 1.39, 2.02, 1.51, 1.24, 1.76 s | 5.62, 1.35, 1.66, 1.63 s |

They are level: 1.61 against 1.65 s in rounds 2 to 4. But round 3 is slower on both seeds, CPU time rose by 3%, and one peer took 12.3 s in round 6 of seed 9712. None of that is traced.
On seed 9713 the host was contended: the older commit's emulator was invalid, and the newer one's run was ended before it printed its figures.
