# A participation target above the quorum, and the estimated quorum time

Where votes trickle in over hours, a round closes at exactly 60%, with the peers that were online
first. That can leave out a time zone. A round that has its quorum now stays open until
`target_participation_percent` have voted, or until `target_timeout_seconds` have passed since the
quorum. The straggler timeout starts after that. Acceptors check only the quorum, as before.

## Cost and gain

All figures are **simulated**: the ideal server of `sleeping_fleet`, with days of 24 hours, 14 days,
seeds 11 to 13, 1,000 peers of which 10% are always on, and 4 time zones. A cohort has 80% of its
devices in one zone. Shares are the mean / the minimum, over the rounds, of the smallest group's.

    scripts/uv run python -m benchmarks.target_participation --timeout-hours 2 6 24

| target | timeout | rounds a day | voted | smallest time zone | smallest cohort |
| --- | --- | --- | --- | --- | --- |
| 60% | | 3.81 | 60% | 52% / 39% | 48% / 27% |
| 70% or 80% | 2 h | 2.89 | 66% | 59% / 47% | 55% / 33% |
| 70% | 6 h or 24 h | 2.41 | 70% | 64% / 56% | 60% / 40% |
| 80% | 6 h | 1.93 | 75% | 71% / 64% | 65% / 40% |
| 80% | 24 h | 1.55 | 80% | 77% / 71% | 71% / 47% |

With `--peers 200`, and the timeout of 6 h:

| target | rounds a day | voted | smallest time zone | smallest cohort |
| --- | --- | --- | --- | --- |
| 60% | 3.91 | 60% | 48% / 29% | 39% / 0% |
| 70% | 2.51 | 70% | 61% / 43% | 51% / 14% |
| 80% | 1.95 | 75% | 68% / 54% | 58% / 29% |

70% costs 37% of the rounds, and raises the worst zone from 39% to 56%. The guess that 60% leaves out
a whole zone was too strong for this schedule: short charging sessions occur at all hours, so a zone
is under-represented, not absent. Only a small cohort was absent altogether. The default stays at
60%. The default timeout of 6 h never cuts a target of 70% short here, and does cut one of 80% short.

## What else depends on the quorum

| mechanism | decision |
| --- | --- |
| A cell that closes by itself | It has all of its votes, so the wait goes on. A cell that has closed *without* all votes proves that an earlier proposer ended the wait; its successor then ends it too. |
| `sealed` | No cell is asked to close during the wait, so the round is `open`. |
| Membership changes | They waited for the `Final` once there was a quorum, which would now delay a revocation by hours. They abort the attempt after 60 s, as below the quorum. Ending the wait instead would disable the target in any fleet with regular joins. |
| Report forwarders | They report at once when their group passes its share of the quorum, and now also of the target. |
| The learner's timeout | Its default of an hour ended every learner in a round of six. It is now 7 days in such a network. |

## The start of the wait must outlive the proposer

| option | result |
| --- | --- |
| Only in the proposer's memory | Servers that restart more often than the timeout never close a round. |
| A new proposer counts from the round's opening | No state, but the quorum takes about as long as the timeout, so any failover ends the wait at once. |
| The cell leaders report it back | In a small network one process has both roles, and a restart of all loses it. |
| A Unix time on the proposer's disk, in `Progress` and in an `Abort` | Chosen. The three cover a restart, a backup and a new attempt; a directed test fails without each. |

It is the only use of the time of day by the protocol. The earliest known time wins, and a time in the
future is replaced by the present, so a wrong clock shortens the wait, or lengthens it by at most one
timeout for each restart. A proposer that has none of the three copies waits one full timeout.

## The estimated quorum time

A scratch script compared estimators on seeds 0 to 2 (1,000 peers, 4 zones). The figures are the median
absolute error, relative to the remaining time, after 25 / 50 / 75 / 90% of the time to the quorum.

| model | window | error |
| --- | --- | --- |
| constant votes per second | last half of the time | 30 / 40 / 45 / 37%, always too early: fewer peers are left to vote |
| constant rate for each missing peer | last quarter | 14 / 26 / 23 / 19%; at 200 peers it often has too few votes at first, and its last p90 is 115% |
| the same | **last half** | 10 / 23 / 31 / 24% |
| the same | last 90% | 9 / 19 / 31 / 28%; it would take longer to forget a new proposer's first reports |
| the same | last 2 h | 10 / 22 / 30 / 18%; a fixed window suits only one length of round |

The shipped estimator, on the schedule of the first table, where the quorum takes 6.3 h:

| elapsed | median error | absolute: median / p90 | in minutes |
| --- | --- | --- | --- |
| 10% | -3% | 15% / 31% | 49 / 116 |
| 25% | -7% | 12% / 25% | 33 / 77 |
| 50% | -20% | 20% / 39% | 38 / 76 |
| 75% | -31% | 31% / 53% | 28 / 47 |
| 90% | -25% | 26% / 56% | 10 / 20 |

It is too early in the second half, presumably because the peers that are left are the less active ones,
and those in daytime. With one time zone the median error is between -2% and +8%. At 200 peers the median
absolute error is 21 to 44%. It ignores cohort minimums, and a new proposer starts without one.

The estimate is a point in time, so it needs no update while time passes. It is recomputed only when
the vote count changes, which changes `Progress` anyway, and moves only by more than an eighth of the
remaining time: 35 times in a round of 600 votes. If votes stop, it falls into the past, and the status
says so. A network without intermittent peers or a target sends neither new field.
