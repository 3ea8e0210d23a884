# Measurements of 0.3.0

**Question:** With 1,000 peers, how long does the main job take on the released protocol, beside the previous release, the first working version and both baselines? Where does its time go, and which workloads does it still handle badly?
Each run needs 32 idle cores for three to five minutes, and the development machine is busy with the checks. So the runs are divided between two borrowed machines of that size. Only runs on the same machine are compared.

All figures are the p99 of each round, in seconds from the last submit. Every run passed its checks, without an abort.

## Beside the baselines

`f1606ea4`, on the first machine, in the order of the rows. The emulator was overloaded in the marked runs: 6% and 2% of their packets were late. They were not repeated.

| seed | system | rounds 1 to 6 |
| --- | --- | --- |
| 9951 | tallynet | 4.26, 1.54, 1.57, 1.37, 1.27, 1.44 |
| | bare server | 2.67, 1.28, 1.61, 1.70, 1.82, 1.47 |
| | Flower\* | 4.67, 8.93, 4.80, 3.04, 8.60, 6.18 |
| 9952 | tallynet\* | 8.17, 1.53, 1.29, 1.34, 1.25, 1.30 |
| | bare server | 2.44, 1.89, 1.41, 1.80, 1.39, 1.53 |
| | Flower | 4.15, 4.25, 2.60, 3.12, 4.84, 4.32 |
| 9953 | tallynet | 3.78, 2.30, 2.02, 1.78, 2.12, 1.81 |
| | bare server | 2.66, 1.98, 1.89, 1.42, 1.34, 1.27 |
| | Flower | 4.28, 3.39, 3.01, 2.67, 4.19, 2.61 |

Seed 9953 is slower in every steady round. Its machine waited 627 s for the host's cores, but that of seed 9952 waited 551 s, so that is no explanation. It was not traced.

## Beside earlier builds

`aa88ffb4`, on the second machine. The repository's harness cannot start `d6ff1d6`, so all three builds ran `live_fleet` under an external harness with the same kind of link emulator.

| seed | `aa88ffb4` | `c73fe01` | `d6ff1d6` |
| --- | --- | --- | --- |
| 9941 | 4.49, 1.59, 1.28 | 12.13, 14.10, 9.30 | 24.76, 15.81, 17.92 |
| 9942 | 3.99, 1.53, 3.65 | 16.39, 19.06, 11.81 | 20.99, 27.69, 17.91 |
| 9943 | 5.01, 1.65, 1.50 | 21.47, 18.64, 18.61 | 22.00, 19.20, 17.32 |

The round of 3.65 s was not traced. The harder workloads ran once each, with seed 9941 and the repository's harness:

| workload | `aa88ffb4` | `c73fe01` |
| --- | --- | --- |
| `mass_dropout` | 13.94, 15.55, 7.02 | 17.84, 28.54, 10.37 |
| `partition_heal`; from the two heals | 16.24, 44.33, 19.65, 32.57; 13.78, 4.76 | 32.16, 85.62, 34.44, 39.29; 54.04, 10.56 |
| `keyboard`; the bare server took 3.35, 1.94, 1.87, 1.81, 1.81, 1.73 | 5.92, 3.46, 3.43, 3.44, 3.24 | 6.81, 3.90, 3.39, 3.64, 3.28 |
| its mean CPU time of a peer, ms | 153, 108, 107, 108, 89 | 159, 85, 78, 75, 69 |
| `live_fleet_new_probes` | 3.14, 2.27, 2.41, 3.30 | |

## A wrong conclusion

[Two](after-the-table.md) [entries](mass-faults.md) found `keyboard`, two rounds of `mass_dropout` and the first heal slower than the release. They compared with the release's figures from other machines.
In turn on one machine, `keyboard` is level and the others are faster. That is one run of each, and `keyboard` does need a third more CPU time.
