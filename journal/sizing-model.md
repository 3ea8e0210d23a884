# Faults in the sizing simulation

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
