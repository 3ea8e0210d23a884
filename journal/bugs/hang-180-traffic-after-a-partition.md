# hang-180: after a partition had healed, a large fleet overloaded itself

## Found

The lead developer, a model, ran `partition_heal` with 1,000 real peers on `6c0616e`. Round 2, with an even split for 30 s, was final 159 s after the heal, and failed
the check `round_stalled`. The mean peer sent 80 V, and the worst 539 V. In 0.2.0 that round took 16 s, and 11 V.

## Causes and fixes

Earlier fixes had added all four causes. Their tests and the simulator's seeds have few peers or tiny votes, so none showed the traffic.
`simulate-fleet --peers 200 --workload partition_heal --traffic` did.

| cause | fix |
| --- | --- |
| The timeout of a dispersal ran while its cell had no quorum. At the heal, voters took their delegate or themselves for failed, and uploaded to the leader ([hang-4](hang-4-partial-links-stall-round.md)). One leader dispersed 38 votes. | At most 8 s count between two requests of a leader. A cell without a quorum sends none. |
| After a round with absent holders, each holder polled every server that recreated a fragment of its cell. | It polls 12, or one more than may lack their share, so the status cannot change before one of them confirms. |
| Each answer listed the confirmations of the whole fleet. | A server keeps only those of its own cells. |
| A stalled repair rebuilt every vote of its transfer, only to learn whether one is lost. | It rebuilds one at a time until a loss is proven. |

In the simulated round, labels came this long after the heal:

| | seconds | mean upload | worst upload |
| --- | --- | --- | --- |
| 0.2.0 | 7 | 10 V | 28 V |
| before | 44 | 22 V | 194 V |
| with the first three fixes | 15 | 17 V | 46 V |
| with all four | 11 | 14 V | 42 V |
| and with [hang-181](hang-181-backoff-after-a-partition.md) | 7 | 14 V | 42 V |

A fifth cause showed only on real peers that lack CPU time. If every dispersal takes over 60 s, all voters again turned to the leader: with 1,000 peers on a busy machine, the round
still took 132 s, and one peer sent 570 V. In a cell of over 24 holders, a voter now tries other delegates first. With 200 real peers on 4 cores, one run each:

| | seconds | mean upload | worst upload |
| --- | --- | --- | --- |
| 0.2.0 | 41 | 13 V | 52 V |
| before that fix | 94 | 27 V | 249 V |
| after it | 66 | 25 V | 75 V |
| as an experiment, without repair | 61 | 16 V | 55 V |
| as an experiment, without the polls and pings for `first_missing_round` | 44 | 21 V | 58 V |

Both stay, since a round's margin and a true status need them. On an idle machine, that round of 1,000 peers then passed in 3 of 3 runs, at a [cost](../decisions/measurements-0.2.0.md#cost-of-the-fixes-since-020).
The failing runs were on a busy machine, so the two cannot be compared.

## Failed attempts, and a wrong guess

Restarting the timeout whenever a leader misses fewer fragments gained nothing: 83 s and 26 V.

The first fix restarted the timeout after 12 s without a request. In seed 12003, a voter with a fast clock then never left its failed delegate.

The route search of [vote-101](vote-101-running-holder-counts-as-unreachable.md) floods the fleet, and had never run at this size. But no attempt was aborted, so it did not run.

## Cost

A voter leaves a failed delegate later if requests are lost. In a large cell, `first_missing_round` can become null some seconds later.

## Tests

`tests/simulation/test_fan_in.py` has one for each cause.
