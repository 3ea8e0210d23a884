# The CPU time of a visit

## Problem

Seven servers counted 41 to 42 votes per core-second with 40,000 phones, and the target is 50. Over half of that time was the handling of single requests, each after a wake-up with cold caches.

## Result

With the schedule `faults` on an idle machine, the build `50d090b9` counted 50.1, 50.7 and 49.9 votes per core-second. After three further small changes and other work, `50091917` counted 47.7, 51.3 and 51.1, on other seeds and another machine of that kind.
In the run with 47.7, the phones' processes also took 5% more CPU time for the same work, and the cores waited for their host three times as long. So **the mean is 50, and one run in three misses the target**.
[voter_fleet.jsonl](../../benchmarks/results/voter_fleet.jsonl) has the summaries. The peak's p99 rose from 1.1 or 1.2 s to 1.4 s; the old runs were not repeated on these machines.

## What each change gains

Six builds, each the one above with only that change, ran at the same time on 32 otherwise idle cores, in three repetitions with new seeds. Each had seven servers, 4,000 phones and two rounds at 170 visits a second.
So small a fleet pays more for its folds and idle time than a large one.

| change | votes per core-second | its own gain | p99 of a visit, s |
| --- | --- | --- | --- |
| before, `79114480` | 33.8, 37.1, 38.2 | | 1.01 to 1.10 |
| httptools over `ssl.SSLObject`, `598d671a` | 36.9, 39.3, 41.4 | 6 to 9% | 1.00 to 1.08 |
| The worker answers `GET /v1/state`, `0b10b0da` | 39.0, 41.3, 43.2 | 4 to 6% | 1.03 to 1.06 |
| The worker batches votes and confirmations, `b574cdbe` | 41.9, 44.5, 46.3 | 7 to 8% | 1.06 to 1.17 |
| Confirmations are merged three times a second instead of five, `ffa8aaab` | 41.4, 45.0, 46.0 | none that shows | 1.20 to 1.29 |
| `TCP_DEFER_ACCEPT`, and less Python for each connection, `e08eda7c` | 41.4, 46.2, 47.4 | 0 to 3% | 1.21 to 1.27 |

The longer merge interval made a confirmation 1 to 7% cheaper in all six rounds, but did not move the total, and cost 0.1 s of the p99. I kept it for the confirmations; it is the first change to revert if latency matters more.

The last three changes were measured only alone, on a busy machine. I expected 3 to 4% from them together, and the full runs cannot tell that from their noise.

| change | measurement |
| --- | --- |
| Bit lengths from the exponent of a float, instead of `np.frexp` | 22 µs instead of 79 for 20,000 values without AVX-512, which the measuring machines lack. With it, 22 instead of 14. |
| A counting job decodes batches of twice the size | 0.23 ms instead of 0.27 for a slice. Four times the size gave 0.22, and eight times 0.26. |
| A cache of 2,048 rows of phones' entries | Those reads were 1.3% in the profile; not measured again. It takes up to 12 MB, and gains almost nothing with 1,000,000 phones. |

## TLS and HTTP

The server's CPU time for a connection with two requests, in one process on a busy machine, three runs:

| option | ms |
| --- | --- |
| aiohttp on uvloop's TLS transport | 2.1, 2.5, 3.1 |
| h11, which the peer's API uses, on a plain TLS socket | 2.0, 2.3, 2.0 |
| **httptools on a plain TLS socket** | 1.0, 1.3, 1.4 |

[The peer's API dropped httptools](http-server.md), since it has no limits and skips the body after `Upgrade`. A gateway's clients use TLS, over which nobody upgrades to HTTP/2, so it refuses such a request.
The limits, keep-alive and `100 Continue` are now ours, which adds about 300 lines; [the assumptions](library-assumptions.md) are checked.

The first version also shut down the socket after its last answer. A uvloop client that had paused its reading then lost the end of a long answer, so the server sends only `close_notify`.

## The state, without the peer

| option | verdict |
| --- | --- |
| The peer invalidates the workers' copies | It must wait for every worker before it serves a later status, and the workers of a paused peer would keep answering. |
| A copy expires after a short time | A phone could get a status from before its visit. |
| **The peer passes its state's version with each connection** | It accepts each connection anyway. An answer of that version is the one that it would have given at that moment. |

That covers only the first request of a connection, within a second of its acceptance, and without `settings`. The version is the status and the number of server lists. The height would have been simpler, but it changes every few seconds in a large fleet.

## Batches

A vote waited up to 0.2 s for a batch of jobs, and then up to 0.2 s for a batch of announcements, but the peer had already woken for it and verified it alone. The first wait now comes before the peer, and the second shrinks to 40 ms.
The routes fell from 8.7% of all CPU time to 5.8%, and the peer's end of the channels from 3.5% to 2.6%. I had planned this at no cost in latency; the median visit rose by 0.08 s, since confirmations now wait too.

The workers of a peer share the phase of their timers. A common grid for all servers would have aligned their batches on one machine, and flattered the benchmark.

## Where the difference to the roofline goes

The roofline is 1 ms: one copy of one vote, in a tight loop. A counted vote costs 20 ms, with its confirmation. The shares are from a profile of all processes of seven servers, weighted by CPU time (`b574cdbe`, 6,000 phones, a busy machine).

| part | share | why it exceeds the roofline |
| --- | --- | --- |
| TLS and HTTP; the handshakes are 7% | 20% | Two visits for each vote, and each step follows a wake-up |
| Frames between servers, and their handlers | 13% | About three frames for each vote at 170 a second (calculated) |
| Transcoding | 12% | The roofline stores the phone's bytes. |
| Counting | 10% | Each slice is counted twice. |
| The checks of all components' timeouts | 8% | Each check visits every component. |
| Storage threads | 7% | Commits for each batch, on each of seven servers |
| Routes, with the phone's key and signature | 6% | Twice for each vote |
| Channels to the workers | 5% | |
| Accepting connections | 4% | |
| Signing, and collecting signatures | 4% | Seven signatures on each of two certificates |
| Event loops | 4% | |
| The tally's tasks, and folds | 3% | |
| The benchmark's own status requests | 2% | |

For single visits at the peak, the median is 0.55 s and p99 1.4 s, while the servers use under half of their cores. So a visit mostly waits: by the intervals, about 0.2 s for the gateway's batch, and 0.35 s for the leader's two.

**What stands in the way.** The profile is flat. Of the transcoding and counting together, the largest line is now the inflation of the payload, with under 5%. What is left needs another design:

| idea | estimated gain | price |
| --- | --- | --- |
| A vote that also confirms the previous round | Up to the 20% that confirming visits cost | A round would open before its predecessor is final. |
| Standbys count only after a failure | 5% | A slower decision after the loss of a server |
| Storing a phone's vote as bitmaps and plain classes | Under 15% | Three times the disk and the traffic |
| Longer batches of the leader | Under 10% at the peak, and little at saturation | A vote waits for two of them. |

The cost of a round's last votes is 1.2 to 1.5 times that of its first in round 1, and 0.75 to 1.0 in round 2. In the churn runs it was 0.8 to 1.7 on one seed, rising with the rounds. The rates and the machine's load differed within those rounds, and I did not separate the causes.

## Overload

| run | result |
| --- | --- |
| Seven servers of 2 cores, idle machine, 510 visits a second for 40 s | That is below their capacity. No visit was refused, and p99 was 2.4 s. |
| Seven servers on 3 shared cores, 420 a second for 40 s | They kept about 110 votes a second, at 23 ms each, and 45% of those visits failed. Visits were normal again once the backlog had ended. |
| Five servers of one core, busy machine, 1,020 a second for 15 s | They kept about 340 a second, at 15 ms each with all refusals, and 3.5% failed. The backlog ended after 60 s, and memory stayed at 0.6 GB. |

None aborted. A refusal costs a TLS handshake, which is what the slowest servers lose. If one accepts under 70 connections a second, phones also time out in its listen queue of 1,024.

- In the second run, about two thirds of the refusals were of votes on connections that had been admitted before the limit was reached. Those always got `Retry-After: 2`, and now get the growing delay. Its own gain is not measured; the third run has it.
- Two earlier runs were invalid: visits began up to 28 s late. I blamed the busy machine, but the generator started only one visit in each iteration of its loop. With that fixed, the lag was 2.3 s, and the failed visits of the third run rose from 26 to 526. The second run precedes that fix, and had a lag of 11 s.

## Churn

Two runs of the schedule `month`, with all 50,000 probes but 8,000 phones, covered 35 days each. All 19 rounds were exact, with no abort and no failed visit. On the first seed, the registry grew to 11,859 and a round from 27 h to 76 h, and both were still growing.

I had started with 40,000 phones, at the lowest priority on a saturated machine. It got about three cores, and would have needed hours, so I stopped it after four rounds. Those were exact and without an abort, but 329 visits failed and one decision took 52 s; I did not examine those, beyond the lack of CPU time.

That run left no logs, so a later developer tried to provoke such a decision in the simulator, on the code after 0.3.0: 7 servers and 60 phones shared three cores, whose CPU times were multiplied from the last vote on.
For factors of 1, 10, 30, 100 and 300, the decision took 0.5, 0.75, 1.25, 5.25 and 20.75 s, with every vote and no abort (simulated). So it grows about in proportion, and no timeout adds a stall.
The failed visits match the second run under overload above, in which servers on three cores refused 45%. That makes the lack of CPU time a sufficient cause, but it is no trace: the simulator has no TLS and no counting of 40,000 votes.
