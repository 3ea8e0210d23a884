# A leader whose uplink is too slow for its cell

## Problem

[hang-908](../bugs/hang-908-admissions-stop-with-few-servers.md): 100 servers and 900 outbound-only peers form one cell. 26 servers had 5 Mbit/s, 48 had 1 Mbit/s, and 26 had 256 kbit/s.
The leader is the last of the first 35% of the holders. With the 75 holders of 0.3.0 that was a fast server, and with the 100 of [placement version 3](tolerated-loss.md) a medium one, whose uplink takes 125 KB/s and queues 64 KB.

One traced run of 1,000 real peers, in seconds from the first submit:

| s | what the leader did |
| --- | --- |
| 7 to 11 | It dispersed its own vote, 305 KB, at 88% of its rate. Its batches, pongs and acknowledgements came on top, so the queue overflowed. |
| 11.7 | 17 holders' connections had stalled, and it found an outage. Its own overload was measured 2 s later. |
| 11 to 12 | It sent 4,300 frames and 530 KB: 2,400 requests for fragments, since each change of its suspicions repeated one for each vote, 1,700 views and 1,000 pings. |
| from then on | Every vote stayed pending. Each batch listed all of them to all holders, up to 150 KB. The log went again to each holder whose suspicion had ended, up to 460 KB a second. 700 renewals of leases arrived in each second. |

The voters adopted its suspicions of their delegates, and most uploaded three to eight times. Of 570,000 fragments, 99,500 were needed. Those copies made the worst upload, but they did not sustain the stall.

## Design

1. **A holder with under 2 kbit/s for each acceptor of its cell leads only if none is twice as fast.** Cluster version 7 keeps its order, and a fleet can lack a fast server, so this does not suffice.
2. **A slow leader delegates its vote**, and lengthens its batches in proportion.
3. **Messages whose number follows the suspicions are paced**, to a quarter of the uplink. Each has the whole state of its topic, so the queue keeps only the newest for each voter or holder.
4. **A request for receipts lists at most one burst.** The holders report new fragments unlisted.
5. **A lease is renewed up to 4 s less often** while a leader announces an overload. The renewal states its interval, so the leader waits longer.
6. **A voter probes its delegate only until that has been heard `pull_delay` after the upload's arrival.** It used to probe until the admission, so any late pong under load dispersed the vote again.

## Gains

Real peers: round 1 of the bug's command, with the builds in turn on 32 otherwise idle cores. `310118ed` has all six parts. All six runs passed their checks. In the first three, the host was contended and the emulator late.

| seed, fast servers | `85cca663`: p99, s; mean and worst upload, V | `310118ed` |
| --- | --- | --- |
| 12201, 26 | 9.3; 2.7, 86 | 8.7; 3.6, 120 |
| 12205, 29 | 7.2; 2.6, 76 | 14.0; 3.7, 113 |
| 12207, 21 | 63.2; 3.9, 129 | 8.3; 3.6, 127 |

So the release has the fault too, if it has under 26 fast servers. The 14.0 s were not traced. The p99 of an acknowledgement is 9 to 12 s, against 4 s for the release with a fast leader.

Parts 2 to 5 alone, which keep the slow leader and do not pace the log, finished seed 12201 in 22.8 s, with 183 V. That was one traced run on a busy machine.

Simulated, without CPU time; one run each. It is the p99 of the labels after the last submit in seconds, and in the last three rows the worst upload too.

| fleet | before | parts 2 to 5, without the log's pacing | parts 1 to 6 |
| --- | --- | --- | --- |
| 1,000 peers, 20 fast servers among about 100, a window of 5 s | 46.5 | 20.1 | |
| the same with every link at 1 Mbit/s, and 13 s | 93.0 | 24.4 | |
| 300 peers at 256 kbit/s, 75% behind NAT, 4,000 probes | 31.7; 2.6 MB | 35.2; 2.0 MB | 26.3; 1.1 MB |
| 250 peers at 128 kbit/s, 80% behind NAT | 244; 4.7 MB | 138; 2.7 MB | 77; 1.4 MB |
| 200 peers at 128 kbit/s, 85% behind NAT, 1,000 probes | 47.2; 1.9 MB | | 27.7; 0.6 MB |

The middle column of the rows of 300 and 250 peers has parts 1 and 6 too. In the first of them, the leader had repeated its log twice to all holders, 530 KB each time, since their answers waited in its own queue.

## Wrong guesses

- **The speed work.** `1a01f7e3` stalls too. It had passed with a seed that has 36 fast servers.
- **The thin holders' downlinks**, since version 3 makes all 26 of them holders. Until the leader failed, their fragments took 0.2 s.
- **That the simulator cannot show it.** The earlier fleets had at most 400 peers. Its links have no queue limit, so a window of 36 s passes, but one of 5 s shows the loop.

Not built: a rule that a peer with an overload finds no outage, since the measurement came too late. Nor one budget for all of a peer's messages: fragments or labels would starve the leader's.

## The extra upload

With 90% behind NAT, the mean upload is a third above the release's. It is the parity: 13 slices on 100 holders, against 18 on 75. Calculated for a loss of any 75 of the 100 servers:

| what else the vote survives | slices | fragment bytes for each byte |
| --- | ---: | ---: |
| nothing; its admission awaits every holder | 25 | 4.0 |
| 8 missing fragments | 17 | 5.9 |
| **and 4 absent servers** | 13 | 7.7 |

The release's layout survives no such loss. With 17 slices, the return of any one absent server would need a checkpoint, which [was rejected](tolerated-loss.md#options), and 4 absent ones would leave votes without full redundancy. So the layout stays.

## The heal

One traced run of `partition_heal`, with 250 peers on 8 busy cores, showed the same kind of repetition. In the 24 s after the heal of round 2, the dispersers sent 415 V of fragments that the same holder already had from them, 18 V of the worst peer's 59 V.
A leader that took or regained its role requested all 141 fragments of each pending vote, since its receipts were old and no holder had answered yet.

**A rule against that was built, made the heal slower, and was removed**; it is `fab6798e`. A vote counted as stalled only once three quarters of the reachable holders had answered a later request for receipts.
A second traced run had 62 V of such copies, but more restores and second uploads, and the same mean and worst upload. These are 1,000 real peers on 32 idle cores, the builds in turn. All runs passed, with a valid emulator.

| round 2; seeds 12001, 12302, 12303 | without the rule (`1e4ed300`) | with it (`b5854da1`) |
| --- | --- | --- |
| p99 from the heal, s | 15.0, 15.7, 15.7 | 15.6, 18.2, 17.5 |
| worst upload, V | 52, 57, 48 | 48, 53, 49 |
| mean upload, V | 10.5, 10.6, 10.2 | 10.3, 10.5, 10.5 |

The early requests probably also bring the fragments that are really missing, without a wait for a leader that lacks CPU time. **The target of 20 V is missed.**

What remains in those traces:

- A delegate sends up to 20 V of first fragments, and 6 V of labels. Without any fault, the worst peer already sends [14 V](batched-large-votes.md) (simulated).
- A slice's holder that returns restores the votes that the other side has admitted, 140 to 320 V in all. A thin voter's vote is rebuilt for that, although a substitute has the slice.
- In round 4, the partition began during the proposal, and a relay sent 35 V of labels to the children of lost relays. The restores followed within 5 s, while the views were still changing. The proposer already demands none once it knows that it lacks a quorum.

No limit on a delegate's takeovers was built: the first fragments must come from some peer of that side.
