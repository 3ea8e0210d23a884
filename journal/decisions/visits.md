# The cost of a visit

In a *visit*, an intermittent phone starts its peer, reads the newest labels, votes, and stops at the acknowledgement. The targets for
a visit with a new vote are a median of 5 s and a p99 of 15 s, and on average 1 V up and 1.5 V down, however long the phone slept.

## Measurement

An independent harness with the `sleeping_fleet` workload, which is not in this repository: 60 real peers on mobile links, 12 of them always on,
1.3 days of 120 s. The machine was shared. One run; all 71 visits were acknowledged.

| | visits | median | p99 | mean up | mean down |
| --- | --- | --- | --- | --- | --- |
| new vote | 63 | 3.5 s | 5.0 s | 0.17 V | 0.36 V |
| repeated vote | 8 | 1.3 s | 1.7 s | 0.02 V | 0.01 V |

From the message traces of five of these visits:

| step | seconds | what it waits for |
| --- | --- | --- |
| start of the process | 0.4 to 0.6 | imports |
| connection, and the first answer | 0.4 to 0.65 | three round trips |
| missed decisions and labels | 0.1 to 0.8 | a keyframe of 55 KB if the phone missed more than one round |
| freshness read | 0.4 to 1.25 | the proposer polls at most once a second |
| from the PUT to the 200 | 1.1 to 2.2 | the upload, then one or two of the leader's batches of 0.9 s |

**Tried and not kept:** a phone that is not ready yet connects to its delegate at once, and not at the warm-up. On the same schedule, a
session was 0.13 s shorter (standard error 0.05). The leader's batches absorb most of the handshake that it saves.

## The download grows with the sleep

A phone fetches every decision that it missed, because it checks the chain and serves every record. So "however long" is missed.
A phone that missed 500 rounds of 21 peers received 155 KB, or 1.65 V, until it was ready (`endurance.py`).

| peers, 10% always on, 60% voting | bytes a decision | missed rounds within 1.5 V, beside a keyframe of 60 KB (calculated) |
| --- | --- | --- |
| 1,000 | 280 to 400 | 190 to 280 |
| 40,000 | 5,500 to 10,500 | 7 to 14, or 2 to 5 days at three rounds a day |

The lower size is for always-on peers with consecutive indices. The rest of it is the bitmap of the participants, which does not compress. A bound
needs a phone that can skip decisions, and fetch them on demand as it does old labels. That changes the stored chain, and was not built.

## The demo

`demo --sleeping` stops and starts real peer processes. Its schedule follows the acknowledgements and not a clock, so that a slow machine
shows the same thing. With the defaults it took 108 s and 160 visits, and accuracy rose from 7.0% to 14.3% (14.4% without sleep). Rounds had
15 to 24 votes: the next phones are awake before the round closes, and it waits for them. The learner processes keep running while
their peers are stopped.
