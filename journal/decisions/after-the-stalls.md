# Where a round's time goes after the stalls

With [leases](voter-leases.md), `live_fleet` takes about 3 s at 1,000 peers, and a bare server 1.5 s. These experiments looked for the next gain. None was kept.

## The cost of stored sums

`live_fleet` at 1,000 real peers on 32 cores, the builds in turn, one run for each seed. The later build also has [less leader traffic](leader-traffic.md).

| | aac4503, with leases | 2891d49, which also stores tallies and erases votes |
| --- | --- | --- |
| p99 of rounds 1 to 4, s, seed 9201 | 8.3, 7.2, 4.6, 5.4; the link emulator was overloaded | 5.4, 4.0, 3.0, 3.7 |
| seed 9202 | 6.1, 5.2, 3.8, 4.2 | 6.0, 3.8, 3.3, 4.0 |
| seed 9203 | 4.9, 3.9, 3.1, 2.7 | 4.7, 3.6, 2.7, 3.5 |
| mean upload, rounds 2 to 4 | 176 to 218 KB | 215 to 360 KB |
| worst upload | 1.6 to 2.2 MB | 3.2 to 6.2 MB |
| worst download in round 4 | 1.4 MB | 8.7, 18.9 and 14.6 MB |

The latency is the same within the spread. The peak in round 4, with up to 16 s of CPU time on one peer, was not traced in these runs. It fits a bug that the simulator showed
meanwhile, and that is fixed: a fold rebuilt every vote when one of its executors dropped out. No run had a violation or an abort.

## Against the release

The same workload on new seeds. The host had other load, and the link emulator was overloaded in every run but the one marked \*. No run had a violation or an abort.

| seed | c73fe01: p99 of rounds 1 to 4, s | 67975d8: rounds 1 to 6 | its mean upload in rounds 3 to 6, KB |
| --- | --- | --- | --- |
| 9301 | 18.5, 14.5, 15.0, 15.5 | 6.6, 10.4, 5.1, 2.6, 3.0, 3.3 | 198, 221, 215, 188 |
| 9302 | 13.7, 13.3, 10.4, 16.2 | 9.0, 5.4, 9.7, 7.0, 9.5, 5.4 | 372, 253, 221, 231 |
| 9303 | 19.8, 16.3, 12.7, 13.5 | 4.6, 3.7, 3.4, 3.1, 3.0, 2.7 \* | 217, 199, 225, 216 |

In rounds 3 and 4 of seed 9302, one peer still downloaded 11.8 and 10.5 MB, against about 2 MB elsewhere. That run was the candidate's most disturbed one, and was not traced.
Nor was the round of 10.4 s on seed 9301. The peaks were [traced later](background-work.md#one-peer-downloaded-11-to-19-mb), in the simulator.

## Small changes

Simulated: `live_fleet_control` with 200 peers, no packet loss and no CPU time, rounds 3 to 8 of one run each.

| change | median p99 | mean; worst upload | verdict |
| --- | --- | --- | --- |
| none | 1.29 s | 2.02; 22.7 V | |
| Links below 2 Mbit/s also upload the difference from their previous vote | 1.26 s | 1.98; 21.7 V | It gained 0.1 s in two rounds, and nothing in the others, where a thin link was last. Both sides must build a codec for each vote, which this run does not charge. Time it on real processes first. |
| A relay passes on partial replies after 10 ms, not 40 | 1.26 s | 2.04; 22.9 V | It gained 0.01 to 0.07 s in every round, for up to four times as many replies. The same. |

## Answering clients before the next height

CPU time of a real peer, as the mean of 80 peers in two rounds on a busy machine: 7.3 ms from the proposal's first byte to the decision, and 4.6 ms from there to the labels' response.
Of those 4.6 ms, the next `Attempt` takes 1.2 ms to construct, its first check 0.6 ms, and repair 0.6 ms. Deferring all three would save a device 2.4 ms. With 1,000 processes on 32 cores
it would save up to 75 ms (calculated), but only if that work waited until every process had answered. `Peer.is_ready` and the status need the `Attempt`, so it would have to be built lazily.

## 95% of the peers behind NAT

On 100 real peers with five servers, on a busy machine, rounds 3 to 6 took 7.2 to 10.3 s in `vanishing_voters`, and 7.7 to 11.3 s in `slow_last_voter`. Round 1, without labels to compress against,
took 45 and 43 s. No undisturbed vote was left out. The goals are 6 and 15 s.

The cause is no timeout. In the simulator at 1,000 peers without faults, the last cell closes after 1.1 s, and the *proposal* takes 4.7 s more. Only about 15 servers are fast, so the proposer and
many relays have 1 Mbit/s, and each sends about 30 copies of the labels. A larger fan-out on the fast servers alone would save about a quarter (calculated), and needs a new placement version.
A tree whose fan-outs follow the rates, or smaller labels, would save more. In that run a delegate sends 46 V of fragments, since 40 holders take all votes at a fourfold coding rate.

## Not explained

Since traced: [hang-500](../bugs/hang-500-decision-waits-for-a-heartbeat.md). The two sections above led to [labels-first.md](labels-first.md) and [relay-tree.md](relay-tree.md).

In one of 34 simulated rounds with 10% dropouts, a relay accepted the proposal and learned of the decision only 10 s later, from its next heartbeat.
Pinging the cell's leader 2 s after a proposal was built and removed: in a directed test, other messages already brought the height sooner.
