# Measurements of 0.2.0 and its fixes

The manual published these figures until the protocol changed. They use [its method](../../docs/performance.md#method).
[Latency on real processes](latency-measurements.md) has every run behind the first table, and [latency.jsonl](../../benchmarks/results/latency.jsonl) every round.

## 0.1.0 and 0.2.0

The table compares 0.1.0 and 0.2.0 with their targets; **misses are bold**. Times are medians from round 3
on. `live_fleet` ran three times, its baselines twice, and the other cases once. † marks figures of 0.1.0 from earlier runs.

| case | 0.1.0 | 0.2.0 | target |
| --- | --- | --- | --- |
| `live_fleet` | 10.7 s | 2.7 s: 1.6 × bare, 0.9 × Flower | 1.75 × bare; under Flower |
| worst round; aborts | 11.3 s; 0 | **4.3 s**; 0 | 4 s; 0 |
| acknowledgement p99, median and worst round | 4.8; 9.5 s | 2.96; **4.3 s** | 3 s |
| mean upload; worst peer | 2.7; 40 V | **1.8; 22 V** | 1.5; 10 V |
| on 16 cores | | 2.8 s | |
| `live_fleet_control`; worst peer | 2.8 s; 24 V † | **2.1 s: 1.3 × bare; 15 V** | 1.25 × bare; 10 V |
| `live_fleet_new_probes` | 13.0 s † | **4.8 s: 1.8 × `live_fleet`** | 1.25 × |
| mean upload; worst peer | 1.7; 35 V † | 1.4; **20 V** | 1.5; 10 V |
| `keyboard`: all votes at once | 2.6 s | **2.9 s: 1.6 × bare, 0.57 × Flower's best round** | 1.5 ×; 0.5 × |
| mean upload; worst peer | 0.8; 3.5 V | 0.8; 4.1 V | 1; 5 V |
| CPU; PSS | 40 ms; 37 MB | **54 ms**; 37 MB | 50 ms; 45 MB |
| `keyboard`, 10 peers | 1.5 × Flower † | 1.1 s: 0.7 × Flower | 1 × |
| `mass_dropout` of 30%, rounds 1 to 3 | 14, 34, 7 s | **13, 26, 8 s** | 10, 15, 6 s |
| the same, silent | | **20, 34, 9 s** | 10, 15, 6 s |
| `partition_heal`, from two heals; worst peer | 32, 54 s; 395 V † | **16, 12 s; 89 V** | 10 s; 15 V |
| `random_votes`: mean upload; worst peer | 4.3; 11 V † | 4.3; 11 V | 5.5; 14 V |

Round 1 of `live_fleet` takes 5.5 to 5.9 s, and round 2 up to 5.6 s. Flower's median peer is slightly faster than
tallynet's. The plot omits each round's slowest 3 to 5% of the peers.

![Distribution of the time to labels](../../docs/images/performance-latency.png)

`python -m benchmarks.plot FILE docs/images` draws that plot from the runs of `benchmarks.compare`.

## Cost of the fixes since 0.2.0

Each workload ran three times on each commit, alternately, with 1,000 peers, 4 rounds and seed 1, and passed its checks. Times are each run's slower one of rounds 3 and 4.
Other load on the host disturbed the first run of `e4f3619`.

| | 0.2.0 | `e4f3619` |
| --- | --- | --- |
| `keyboard` | 3.3, 3.1, 2.9 s | 4.4, 3.5, 3.3 s |
| CPU; PSS, in the last pair | 55 ms; 37 MB | 68 ms; 40 MB |
| `live_fleet` | 3.3, 2.9, 2.6 s | 10.3, 11.1, 10.5 s |
| mean upload; worst peer | 1.8; 17 V | 2.0; 25 V |
| votes that got `round_closed` | 41, 42, 39 | 48, 58, 51 |

The median of those six rounds of `live_fleet` is 10.4 s. The probable cause is that a round now waits for an outbound-only voter that may only have lost its connection.

`partition_heal`, with 1,000 peers, 2 rounds and seed 1, ran in the same way, and passed its checks. In round 2, the peers still repair round 1, in which 30% were cut off,
while an even split heals. That saturated the machine's CPU on `788e596` only.

| round 2 | 0.2.0 | `788e596` |
| --- | --- | --- |
| from the heal to the labels | 16, 14, 15 s | 63, 66, 55 s |
| mean upload; worst peer | 11; 39 to 44 V | 23; 91 to 110 V |
| participants | 1,000 | 1,000, 998, 996 |

## Phones that sleep, as peers

One run of `sleeping_fleet --peers 40 --seed 1 --set days=4`, with days of 600 s, on a busy machine. On average 7 peers were online, and no attempt was aborted.

| | 40 peers |
| --- | --- |
| rounds; an ideal server's; [without confirmations](../bugs/min-1-minority-finalizes.md) | 8; 8; 13 |
| visits with a new vote; a repeated one; no acknowledgement | 123; 123; 33 |
| visit with a new vote: median; p99 | 2.7 s; 4.8 s |
| its mean upload; download | 0.15 V; 0.2 V |

## Other costs

One run each, of a script in `benchmarks/`, on a shared machine. All precede the stored sums and the gateways.

| `operation_timings.py`, 20 peers | 50,000 probes | 500,000 |
| --- | --- | --- |
| `get_status`, `get_record`, `get_labels` | 2 ms | 1 to 3 ms |
| `get_tally`: 300 rows; all | 24; 56 ms | 120; 390 ms |
| a `round` command | 0.2 to 0.3 s | 0.2 to 0.4 s |
| `cluster status`; `audit` | 0.5; 0.4 s | 0.4; 0.7 s |
| a restart, until ready; on the slowest link | 0.6; 0.9 s | 0.6; 0.9 s |

- **After 1,000 missed rounds**, a phone on the slowest link is ready in 4.4 s. It reads 14 old rounds a second
  oldest first, and 1.2 newest first.
- **An idle phone** (`idle_phone.py`): in ten minutes, 114 wake-ups, 3.5 KB of TCP payload and no disk write.
- **NAT** (`nat.py --peers 60`): with 70% outbound-only, those send 18 KB of TCP payload a round, and the
  others 130 to 370 KB.
- **500 rounds** of 20 peers (`endurance.py`): PSS goes from 36 to 37 MB. After the retention period, a database grows
  by about 5 KB a round.
- **Membership** (`membership_processes.py --peers 10 --joins 50 --requests 1000`): the joins take 12 s, and the removals 4 s.
