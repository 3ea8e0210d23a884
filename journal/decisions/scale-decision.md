# From the last vote to the labels, in a large fleet

## Problem

[scale-real.md](scale-real.md) ended with guesses: round 1 took 6 s at 40,000 peers, "probably" for decoding and
handshakes. These runs replaced the guesses with a trace. Each process recorded the first and last time of every message type
and mark, and the wall and CPU time of its main steps. One in 13 sampled its stack, and each machine its load every 0.1 s.

All runs are of `large_fleet`, with 31 processes on a core. **Each figure is from one run**, on machines whose speed
varies, and the trace costs about 6% of the CPU time.

## Roofline

At this density, 1 ms of CPU time on every peer is 31 ms of latency. A peer spends about 130 ms during the 15 s of voting,
so the machines are 60% busy. After the last vote it needs about 33 ms more: receipts and the log 5, counting 3, the
tally's codec 6, merging 2, the proposal 3, applying it 3.5, HTTP 2, and the event loop 8. That is 1.0 s with every core
busy, at any fleet size. Round 1 adds 6 ms to decode 78 KB of labels, 20 chunks, and a rebalance: 1.6 s.

So the machines are saturated for a second of every round. A step of 7 ms then takes 100 ms, and a busy peer answers a
ping after 0.3 to 1 s. Most causes below follow from that.

## Causes and gains

| cause | change | before | after |
| --- | --- | --- | --- |
| **Hedges feed the saturation.** The hedge timeout was 0.25 s, from the round trips of the calm part of a round. | At least 6 times the process's own recent timer lag, up to 1 s | see below | |
| Every count probes its consumers, 11 at 12,000 peers | Only up to 3 consumers, that is, 9 cells | see below | |
| A peer passed `Decided` on only after applying it | It announces first, and applies in the next check | 102 ms for each level of the tree, at 4,000 | not isolated |
| The first peers began their handshakes 1 s after the decision, while the last still waited for the labels | The warm-up waits twice as long as the proposal took; retries of the uplink meter wait once as long | p50 to p99 in round 1 of 12,000: 1.8 s | 0.5 s, with the rows above and below |
| Applying a rebalance builds the placement, the task stages and the delegates | Radix sorts; a cached hash order; stages and delegates on first use | 20 ms of CPU at 40,000 (one process) | 11 ms with the sorts and caches (alone); the other 5 ms moved to the warm-up |
| The delegates' cache kept 8 placements | Weak keys | one peer of 40,000: 13.7 MB above its imports after 4 rebalances, and growing by 1 MB each | 11.4 MB, constant (alone) |
| The proposer was also a relay and a standby, and sent the first labels to 31 peers | Proposers are the fastest workers that do not relay | `live_fleet` round 1, simulated, 1,000 peers: 5.35 s | 4.52 s (alone) |
| A relay answered only after 1 s of chunks, so its parent found it overdue, and sent them to a substitute too | It answers the first chunk at once | a slow proposal was sent twice in a directed test | once |
| Four corrected uplinks among 4,000 peers rebalanced every second round | Higher rates wait until their share times the placement's age is 5% | 281 ms of CPU in such a round, and 47 more connections a peer | 212 ms in a round without one |
| A third of the holders got all uplink samples | Only fast holders need fast targets | worst download at start-up: 16.2 V at 12,000 | 6.1 V |
| Each forwarder sent a bitmap of 512 bytes every 2 s | A node gets two such reports in 2 s, and one when a group reaches its share of the quorum | 42 KB a round at 40,000 | 16 KB (calculated; there is no change up to 64 cells) |
| Only connections that were idle for 2 s were closed | Above 480, at once | 893 at 40,000 after a heal | 487 at the end of that round, at 12,000. Open files still peak at 943. |
| A cell that had lost its connected leaders waited for the straggler timeout | See below | 27.7 s at 12,000, 60% outbound-only, 30% killed | 1.5 s, with the third connected leader; machines began up to 5.5 s apart |

## Hedges under load

With the probes of consumers, which had been added for `live_fleet`, a calm round at 12,000 peers took 4.6 s instead of 3.0. It had
28,254 overdue peers, counted 57% of the slices twice, substituted 3,941 tasks over new connections, and changed 24 of 94
leaders. Pings and their answers were 81 frames a peer, nearly all in the saturated second.

One run of 2,000 peers with cells of 128 holders switched the variant with each round:

| hedge timeout | probes of consumers and relays | p99, s | overdue peers | pings |
| --- | --- | --- | --- | --- |
| round trips only | yes | 1.93 | 1,614 | 48,000 |
| at least 4 × lag | yes | 2.06, 1.78 | 161, 442 | 43,000, 45,000 |
| at least 1 s | yes | 1.79 | 6 | 34,000 |
| round trips only | no | 1.71 | 96 | 30,000 |
| at least 4 × lag | no | 1.60, 1.52 | 37, 32 | 25,000, 29,000 |
| at least 1 s | no | 1.43 | 0 | 20,000 |

The median lag was 0.08 s, so 4 times that hardly exceeded the old timeout; the multiple is now 6. A fixed second would be
faster here, but phones have their own cores, and would pay it in each failover. The lag is the local health of Lifeguard.
The maximum of recent round trips was not built: on a thin link, one queued ping would slow all hedges.

## The next leader and outbound-only voters

A leader cannot dial them, and an idle one notices no silent loss. So hedges.md rejected calling the next candidate: that peer
could not tell whether the voters had noticed. It can, if the lost leader's host *refuses* connections: the process has ended, and
its kernel has closed every voter's socket. Voters and leaders now apply one rule: the connected leaders are the first three
candidates that are neither absent in the leader's view nor refusing. A timeout or an ICMP error is no refusal.

The straggler timeout remains if all three fall silent at once. One case is worse than before: if all three are lost and one's machine
reboots without its peer, it refuses although it reset nobody. The cell can then close without an idle voter, whose vote was not acknowledged.

## Result

Six runs of `a2a6ec0` without the trace, all exact and without an abort. docs/sizing.md has the table. The targets are for 40,000 peers,
and no run of that size was repeated. After a slash, 60% are outbound-only.

| figure | target | at 12,000 | |
| --- | --- | --- | --- |
| round 1 | 3 s | 3.4 / 3.7 s; it was 6.0 / 4.0 | missed |
| later rounds, against 1,000 peers | 2 × | 2.2 s, 1.7 × / 1.6 s, 1.5 ×; it was 3.0 / 1.6 s. Another round took 1.5 s, but machines began it 1.3 s apart. | met |
| dropouts | 1.5 s more | 2.6 / 1.9 s more | missed |
| 30% killed | 15 s | 2.7 / 1.5 s, and at most 5.5 s more for the skew | met |
| heal | 15 s | 21 / 19 s; it was 12.6 in `e0aef28`. 12 to 13 s at 1,000 and 4,000. | missed |
| mean upload, against 1,000 | 1.25 × | 1.08 / 1.03 × | met |
| worst peer, without mass faults | 10 V | 6.0 / 9.6 V | met |
| the same at start-up; in round 1 | 12 V | 5.4 / 6.6 V; 12.2 / 28.7 V | round 1 missed |
| the same after the heal; with 30% killed | 10 V | 11.2 / 38.8 V; 6.0 / 14.5 V | missed |
| the proposer in calm rounds, against 4,000 | 1.5 × | up 1.1 / 0.9 ×; down 1.3 / 1.0 ×. In rounds with faults, down 1.1 to 2.2 ×. | met in calm rounds |
| mean PSS | 45 MB | 46.0 / 44.9 MB at the end; 41.9 at 1,000 | missed by 1 MB |
| connections | 512 | at most 487 at the end of a round; 943 / 1,222 open files during the heal | missed |

**The longer hedge timeout has a price.** A dropout round took 1.3 to 1.9 s at 1,000 peers, and now takes 3.4 s; the last vote is acknowledged after
0.65 s. In the simulator, a lost COUNT executor whose standby does not step in costs three hedge timeouts in a row: the proposer waits before it
requests the root, the GATHER task before it requests its inputs, and the MERGE task probes. Only the last one starts redundant work, so the first two
could use the timeout without the lag. That is the next change to try; the cause is not confirmed on real processes.

The heal was traced only on `f1329db`: 22 s, with the machines saturated throughout, 335 changes of leader in 94 cells, and 3 million pings.
The open files are probably dials and handshakes in progress, which the limit does not count.

In two of four simulated first rounds with late dropouts, about 1% of the peers fetched the labels themselves, 6 s late, during the handshakes of the warm-up.

## What failed

- **Closing connections at once above 480** made a leader with 1,000 outbound-only voters close and redial its holders for each batch: 24 V of
  handshakes, and 8.0 s (simulated, 2,000 peers, 90% outbound-only). 40% of a limit is now reserved for peers that can be dialled.
- **Reversing the last workers** to get a fast proposer moved roles in small networks with equal links, and five directed tests failed.
  One showed a livelock that the old layout had hidden, with a leader that reaches only its backup. A stable sort changes nothing for equal links.
- **Announcing in `collect_effects`** met a driver that skips that call if nothing has changed. Until `ad507c0`, a
  decision could wait for the peer's next timer.
- **The sampling profiler** changed a dictionary while it was being written out, and ended 27 peers of the first run.
- **Two runs began their rounds up to 10 s apart** on different machines, since the first round was scheduled too early. The last votes then
  come from one machine, nothing saturates, and 6,000 peers took 1.8 s in round 1. Those times are not used.

## Not built

- **A cheaper handshake.** After a rebalance the machines are saturated for 5 to 10 s, with 1.5 ms for each end. The curve takes a fifth of
  that, and the Noise library's Python a third. Only the static key is now derived once. A handshake of our own would need its own review.
- **A limit on a delegate's votes.** It would bound the worst peer of round 1, but moves votes to links that are 5 times slower.
- **A standby for each child** of a relay. One standby now sends twice the copies, which sets the p99 of `live_fleet`'s round 1:
  4.1 and 4.6 s (simulated, two seeds; medians 3.2 and 3.9 s). The floor there is 3.2 s: 1.35 s for a thin voter's 39 KB, 0.5 s to close
  and tally, 0.95 s for 10 copies of 58 KB at 5 Mbit/s, and 0.4 s to decide.
