# Runs of a sleeping fleet

On a schedule of charging phones, 0.1.0 finished 0 of 6 rounds, and acknowledged 0 of 665 visits. intermittent-peers.md has the design that
replaced it. These are its runs on real processes.

## The default schedule

An independent harness, which is not in this repository; `sleeping_fleet` in `benchmarks/` is the same workload. Two days of 600 s on
mobile links, with 10% of the peers always on. The two sizes of a seed ran at the same time, beside other work, on 32 cores. The load average
had a median of 26 (17 to 46) for seed 0, and of 40 (20 to 197) for seed 1. The emulator's own check passed in each run.
Seed 0 ran on `ca3be68` with the roster's new column, and seed 1 on `be02f86`. `benchmarks/results/sleeping.jsonl` has the summaries.

| | target | 200, seed 0 | 200, seed 1 | 1,000, seed 0 | 1,000, seed 1 |
| --- | --- | --- | --- | --- | --- |
| violations; aborts | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| rounds, of the ideal server's 6 | 5 | 6 | 6 | 6 | 6 |
| round 6 behind the ideal server's, s | | 12 | 18 | 71 | 77 |
| from the quorum to the labels, s | | 1.9 to 5.0 | 3.8 to 8.4 | 6.1 to 13.6 | 7.0 to 19.9 |
| visits | | 694 | 682 | 3,331 | 3,354 |
| unacknowledged | 5% | 0 | 2 | 2 | 5 |
| new vote: median; p99, s | 5; 15 | 2.8; 5.0 | 3.4; 5.8 | 3.8; 7.9 | 3.7; 7.3 |
| its mean upload; download, KB | 94; 141 | 17; 34 | 17; 36 | 22; 34 | 22; 33 |
| always-on upload: mean; worst, KB a minute | | 225; 485 | 234; 611 | 306; 4,576 | 304; 4,178 |

A minute is 2.4 hours of the schedule, so the last row is no rate of a real day. The manual divides the 20 minutes by the 6 rounds.

- **Unacknowledged visits.** Each was a phone that had lost its disk, and then submitted another vector in a round in which it had voted.
  It gets its 409 only when the round is final, and a visit ends after 30 s. The first such visit sends about 100 KB.
- **The cell leader is a hot spot.** 1,000 peers are one cell. With seed 0 its leader sent 91 MB, 12% of its uplink, and the next peer 18 MB.
  That is 38 KB for each visit with a new vote, about one set of labels. The likely cause, from the code and not from a trace: a phone first
  asks the leader for a proof of freshness, so the leader is the first to show a higher height, and becomes the source of the catch-up. Not changed.
- **The wait after the quorum** grows with the fleet. Among 1,000 peers some phone is nearly always awake without a vote, and a round waits for it
  for up to the straggler timeout of 10 s. The ideal server's visits take no time.

A first run of 240 s with 200 peers passed with 2 of 3 rounds; the ideal server's third came 5 s before the end. The repository's workload with
60 peers and days of 150 s passed with 4 of 4 rounds, and all 124 visits acknowledged.

## Sleep with faults

`soak` with `intermittent_share`. Each row is one run.

| peers | rounds | intermittent | awake; asleep, s | further | result |
| --- | --- | --- | --- | --- | --- |
| 40 | 12 | 70% | 8; 12 | | one join missing |
| 40 | 12 | 70% | 8; 12 | two hosts on loopback, no partitions | pass |
| 40 | 30 | 70% | 8; 12 | seeds 1 and 2, with 38 faults each | both pass, without an abort |
| 50 | 5 | 80% | 5; 120 | 18 faults | pass; 3 aborts, and all 60 acknowledged votes carried over, 18 of them with the voter offline |

The missing join was a fault of the workload. The joining phone ran for under 5 s before the last round opened, in two pieces, and a join is withdrawn
when its process stops. It was registered by the last decision, which no record shows. In the later runs of the table, a joining peer stayed awake until it was
ready; it now [sleeps again](weakened-checks.md).

The checker first skipped the quorum of online peers for a sleeping fleet, and would have reported any result behind a cut. Now a decision needs 60%
of the always-on peers on one side. A minority that has them may count votes from before the cut, and its own.

## A round that stays open

`idle_phone.py --open-round` on loopback. The round is one vote below its quorum, no vote arrives, and each voter's client waits for the labels.
The figures are what a peer sends, scaled to an hour; bytes are TCP payload. In 0.1.0 an admitted voter sent 4,145 messages an hour.

| code | peers, always on | measured for | a phone that has voted | one that has not | the leader |
| --- | --- | --- | --- | --- | --- |
| pings at a fixed interval | 20, 4 | 60 s | 480 messages | 2,100 | 23,000; 0.8 MB |
| `616dd58`: the interval grows with the round's age | 100, 20 | 600 s | 480; 15 KB | 850 | 37,000; 1.9 MB |
| `be02f86` | 100, 20 | 1,080 s | 480; 15 KB | 680 | 28,000; 1.6 MB |

The interval reaches its limit only after 900 s, so the last two columns overstate a round of hours. A phone receives as many messages as it sends,
and writes nothing to its disk.
