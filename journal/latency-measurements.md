# Latency on real processes

Every run, in order, on 32 otherwise idle virtual cores. [Performance](../docs/performance.md#method) has the method.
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

## How far the runs compare

- Each commit had its own machine of the same type. f8d2ba2 and the baselines of the live fleet ran beside ae06db3
  only; those of `keyboard` ran beside 81d68e5.
- The emulator reported overload twice: 5.1% of the packets were late in `mass_dropout`, and 1.8% in `live_fleet`
  seed 3. The virtual cores were waiting for their host, 785 and 288 core-seconds in the two batches of runs. Both runs
  are kept, and seed 3 is in the headline.
- The offline check of the silent `mass_dropout`, and that of `keyboard`, overlapped the first 20 and 45 s of the next
  run, at the lowest priority.
- Flower's `keyboard` at 1,000 peers was stopped after 71 s, when the machine's time ended. It has no result.
- `latency.jsonl` is a reduced copy of each run's summary: times to 10 ms, bytes to 1 KB, and ten quantiles for each
  steady round (5%, 15%, ... 95%) instead of 101. So the plot lacks the tail above 95%.

## What the runs show

- **The median of `live_fleet`** is 3.24 s over all twelve steady rounds, and 2.89 s over the eight after 131128c, which
  replaces a lost leader sooner. The seeds differ too, so that is not the change's gain by itself. The docs give 3.2 s.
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

## Not measured

`live_fleet` on half of the cores; f8d2ba2 on anything but `live_fleet`; one peer's start; catching up after 1,000
rounds; reading a tally; CLI and client calls at ten times the usual size.
