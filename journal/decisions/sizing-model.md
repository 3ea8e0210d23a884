# Faults and CPU time in the sizing simulation

All timings are from a machine that had other load.

## Problem

The sizing simulation had no NAT, packet loss, restarts or partitions, so it could not explain an ordinary round of a
real fleet.

## Calibration

The protocol of 0.1.0 at 1,000 peers, with `--cpu-scale 0 --vote-pool 128`. Times are p99 after the last submit. The real
figures are from one or two runs with other fault draws.

| workload | simulated | real |
| --- | --- | --- |
| `live_fleet_control` | 2.9 s; upload 1.37 V, worst 23 V | 2.8 s; 1.3 V, 24 V |
| `live_fleet`, seed 1 | 10.2 s; acknowledgement 6.5 s; 2.67 V, worst 42 V | 10.2 s; 6.3 s; 2.7 V, 42 V |
| `live_fleet`, seed 0 | 15.7 s; 7.5 s; 3.1 V, worst 94 V | |
| `mass_dropout`, rounds 1 to 3 | 10.9, 25.7, 6.8 s | 14, 23 to 31, 7 s |
| `partition_heal`, after the heal | 34 and 28 s | 32 and 54 s |

**A wrong guess.** Seed 0 ran first, and its 15.7 s were blamed on the unbounded FIFO queue, in which a ping waits behind all
bulk data. Letting a single packet wait for at most one real queue gave 14.5 s on seed 0 and 10.8 s on seed 1, so the cause was
the seed's faults. That change was dropped. A comparison of two protocols needs the same seeds, and several of them.

A lost packet is a delay: one round trip, plus 200 ms if no later packet reveals it. The critical path follows each frame to the
event that it was sent in response to. A timer has no single cause, so the path takes the peer's last event other than a ping.

A round of `live_fleet` at 300 peers took 13 to 17 s of CPU. The profile is flat and mostly the protocol's own code, so
nothing but the vote generator was made faster.

## Shared cores

The model was 3 to 5 times too fast for 250 processes on each 8-core machine. Timers in 200 real processes showed that its
**counts were right and its prices wrong**. For one peer and round of `large_fleet`:

| call | real: calls × µs | simulated |
| --- | --- | --- |
| `StoreFragments` | 144 × 115 | 142 × 23 |
| `handle_timeout` | 41 × 497 | 42 × 148 |
| `CellRequest` | 16 × 508 | 16 × 188 |
| `CellClosed` | 1 × 1,608 | 1 × 723 |
| `submit_vote` | 2 × 2,111 | 2 × 1,104 |
| the runtime, in all | 136 ms | 37 ms |

A real process wakes on cold caches, while the simulator runs one copy of the code for all peers. The excess is 4 times
the warm time for a short call and equal to it for a long one: about its square root. Three changes followed:

1. Processes share their machine's cores equally (`machine.py`), and a step's effects start when it has had its CPU time.
2. The runtime's costs are measured in place, by `benchmarks/runtime_costs.py`. It uses no round time.
3. A step of protocol time *t* also pays √(*t* × `CACHE_REFILL_SECONDS`).

| µs | before | 60 peers (in use) | 60 peers, a later commit | 200 peers, with more timers |
| --- | --- | --- | --- | --- |
| wake-up | 40 | 305 | 319 | 327 |
| frame, each side | 25 | 45 | 43 | 50 |
| commit | 400 | 970 | 1,045 | 1,109 |
| handshake, each side | 750 | 2,858 | 2,838 | 2,455 |
| cache refill | 0 | 630 | 660 | |

An HTTP request's 1.3 ms is from a profile on the cluster. In one run there, of 4,000 peers on `b31c2cf`, the machines were busy for 1.25
times their peers' CPU time (tunnels and the harness), and differed by ±15%. That run gave only the scales below, and is
left out of the comparison: a quarter of the machines at 1.05, half at 1.25 and a quarter at 1.45.

The simulator ran the protocol of `b31c2cf`; the real runs are of commits up to two hours older, and their results were known. `--vote-pool 512` for
`large_fleet`, and `--vote-pool 128 --machines 1 32 1` for the rest. Bytes of `large_fleet` are without 52 header bytes a packet.

| workload | p99 s, simulated | real | mean and worst upload in V, simulated | real |
| --- | --- | --- | --- | --- |
| `large_fleet` 1,000, round 1 | 1.42, 1.93 | 1.81, 1.92, 2.10 | 2.91 | 2.90 to 2.93 |
| later rounds | 1.19, 1.31, 1.39, 1.64 | 1.23, 1.29, 1.37, 1.39, 1.66 | 0.94, 3.3 | 0.95, 3.3 |
| `large_fleet` 4,000, round 1 | 2.23, 2.33 | 2.58, 2.72 | 3.00 | 2.98 |
| later rounds | 1.56, 1.68, 1.72, 1.92 | 2.00, 2.03, 2.16 | 0.97, 3.4 | 1.01, 3.4 |
| `live_fleet`, round 1 of three seeds | 4.3, 5.1, 5.7 | 5.3, 5.7, 6.1 | 2.64, 25 | 2.78, 25 |
| median and worst of 12 steady rounds | 3.07, 5.7 | 3.24, 11.2 | 1.88, 19 | 1.87, 18 |
| `keyboard`, rounds 1 to 4 | 4.0, 2.8, 2.7, 2.5 | 4.7, 3.0, 3.0, 2.9 | 0.86, 3.2 | 0.82, 3.0 |
| `partition_heal`, from the last submit | 20, 66, 32, 47 | 23, 56, 34, 54 | means 5.7, 21, 8.6, **10** | 5.7, 18, 8.4, **29** |
| `mass_dropout` | **11, 17**, 6.5 | **19, 26**, 6.9 (overloaded emulator) | means 4.2, 7.3, **5.1** | 4.5, 6.9, **3.6** |
| the same, silent | 27, 34, **22** | 26, 39, **9** | means 4.4, 7.4, **4.9** | 4.5, 7.5, **3.6** |

**A blind check.** These were simulated on `db5756a`, before the real runs of `a2a6ec0`, with the same options. One figure of six misses 25%.

| peers | simulated p99 s, rounds 1 to 3 | real | error |
| --- | --- | --- | --- |
| 1,000 | 1.58, 1.14, 1.13 | 2.17, 1.38, 1.22 | **−27%**, −17%, −7% |
| 4,000 | 2.02, 1.55, 1.31 | 2.26, 1.77, 1.54 | −11%, −12%, −15% |

Gains by themselves, in later rounds at 1,000 peers: 0.37 s at first; 0.65 s with shared cores and a first estimate of the
runtime's costs; 0.94 to 1.18 s with the cache term and a scale of 1.25; then 1.4 s with the measured constants and unequal machines.

What is still wrong:

- **CPU time is 15 to 45% too high**: 270 ms against 1.25 × 187 on the cluster, and 260 against 180 for `live_fleet` on an idle
  machine. The constants are from a loaded one, and in a large fleet the simulator misses the cache for data, which is then paid twice.
  Some of the agreement in time is therefore an error that cancels another.
- The bold figures were not traced. Queues that overflow, the limit on warm-up dials, a process's start-up, garbage collection and a
  disk that processes share are not modelled. The cluster's fsync takes under 1 ms, so no queue forms there.

Wrong guesses:

- **One factor of 3 for the protocol's code.** It is right on average, but would charge the long calls on the critical path half too much.
- **A round can start 5 s after the last.** The handshakes of a rebalance then overlapped the voting, and acknowledgements took 4.9 s at p99,
  not 1.9. The real runs pause for over 20 s, and so does `--workload large_fleet` now.
