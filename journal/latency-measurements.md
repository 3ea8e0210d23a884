# Latency on real processes

Every run, in order, on 32 otherwise idle cores. [Performance](../docs/performance.md#method) has the method.

| commit | workload | peers | seed | p99 s, by round | voters, lowest | aborts | checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f8d2ba2 | `live_fleet` | 1000 | 1 | 18.51, 14.26, 10.70, 11.25, 10.15, 10.79 | 972 | 0 | pass |
| ae06db3 | `live_fleet` | 1000 | 1 | 5.34, 3.67, 8.17, 3.91, 3.10, 3.40 | 976 | 0 | pass |
| ae06db3 | `live_fleet_control` | 1000 | 1 | 4.90, 2.38, 2.19, 2.67, 2.07, 2.11 | 1000 | 0 | pass |
| bare_server | `live_fleet_control` | 1000 | 1 | 2.87, 1.60, 1.74, 1.30, 1.47, 1.76 |  | 0 | pass |
| flower | `live_fleet_control` | 1000 | 1 | 5.12, 3.42, 3.82, 2.66, 2.92, 3.62 |  | 0 | pass |
