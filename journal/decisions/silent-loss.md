# From a silent mass loss until every cell has closed

## Problem

The silent `mass_dropout` took 17.5 and 23.0 s in rounds 1 and 2, against targets of 12 s (`1a01f7e3`, 1,000 peers on 32 idle cores, traced, seed 12001; [the tables](mass-fault-tables.md)). Its trace, in seconds after the cut:

| step | round 1: cut after the close | round 2: cut half-way | what it waited for |
| --- | --- | --- | --- |
| The first peer finds the outage | 2.25 | 2.35 | Round 1: nobody addressed the holders for a ping interval. Round 2: the burst's CPU load had probably doubled the short timeout. |
| Half of the peers know | 2.35 | 2.5 | The notice itself was fast. |
| The first views name the lost holders | 2.8 | 2.9 to 3.8 | a batch interval |
| Two successors begin their ballots | | 3.2, 3.6 | a hedge timeout for the leader, then one for each lost elector |
| Thin voters begin their second uploads, of 3.2 s | | 2.4 to 4.3 | the view, or the allowance for their own upload |
| Seven cells have closed | | up to 7.0 | those uploads, and the ping timeout of the lost voters |
| The eighth has closed | | 9.6 | one lost voter ([hang-932](../bugs/hang-932-former-delegate-waits-for-a-lost-voter.md)) |

Round 2 had lost about 3 s before the cut. The checkpoint for the servers of round 1 began 33 s after their return, and 0.3 s before the votes, so these were dispersed twice.

**The floor.** A cell that lacks the vote of a lost voter may close only 4 s after its leader's first ping. With 0.6 s to find the loss and 0.3 s for the close, that is about 5 s after the cut. Elections, second uploads,
redirected fragments and restores all fit into that time if they begin with the finding. So the finding counts second for second, and the rest only has to overlap.

## Design

[The earlier decision](outages.md) rejected TCP's retransmission count, since it cannot tell a lost link from a queue. That holds for one connection, but not for 15% of them while the others answer.
A kernel acknowledges whatever its process's load, so this evidence needs no allowance for CPU time. A paused process still costs the short timeout.

The detector *asks* the transport, and only about a request that is unanswered. Reports from the transport's own monitor would have come up to 0.5 s later, and a timer for each frame would cost every round.
The first timeout follows a tail loss probe, so two transmissions are lost by then. No message changed.

## Changes

Simulated: `simulate-fleet --peers 250 --cpu-scale 0 --votes close --vote-pool 8 --rounds 1 --fault 1 partition 30 10 1000`, seeds 1 to 3, with the cut at 2.84 s. Each row adds one commit to the row above.

| commit | change | last cell closed, s (simulated) | other evidence |
| --- | --- | --- | --- |
| `2d7d4a10` | before | 11.9, 11.7, 9.5 | |
| `ab2b26fa` | A stalled connection shows an outage. The leader pings its holders after the close, and a candidate does if the leader is silent. The view leaves at once, and its receivers adopt it. A pre-vote waits for no missing peer. | 11.2, 11.2, 8.3 | With the cut at the close, the proposal came 1.3, 1.9 and 3.0 s earlier. Real peers found the outage after 0.9 to 1.3 s (250 peers, a busy machine; 1.7 to 2 s if the only cell's leader was lost). |
| `edbaf16c` | Fragments are redirected once the lost holders have not grown for 0.25 s. | 11.2, 11.2, 8.3 | Reverted; see below. |
| `e1ef74f6` | A voter leaves a delegate whose connection is still stalled when another one has answered. | 11.3, 11.2, 8.0 | The median second upload began 0.5 and 0.3 s earlier (seeds 1 and 2). For a single lost delegate, the test has under 2 s; it was the ping timeout plus the allowance. |
| `bf746329` | No allowance for an upload at its registered rate. | 9.2, 8.5, 8.0 | |

These four were timed together on real processes: 250 peers on 8 cores, seeds 12111 to 12113, p99 in seconds. The host was contended during the first seed.

| silent `mass_dropout` | before | after |
| --- | --- | --- |
| round 1 | 19.5, 13.4, 16.0 | 15.9, 12.4, 13.0 |
| round 2 | 17.5, 13.8, 16.4 | 18.5, 10.3, 13.1 |

| commit | change | own gain |
| --- | --- | --- |
| `acb2037d` | A round without votes does not wait 20 s after a heal for the checkpoint of returned servers. | From the heal to that checkpoint: 30 to 17 s (48 simulated peers). |
| `611dbd79` | A returned server sends its heartbeat at once, and the proposer waits 2 s in place of 6 once nearly all are back. | 17 to 8 s. On 250 real peers, 18 to 9 s (one run each). Until that checkpoint, a second dropout can abort the attempt ([mass-5](../bugs/mass-5-second-dropout-aborts.md)). |
| `f2e4840b` | In an outage, a leader watches a voter only until it has answered, and tells no admitted voter its view. An announcement no longer lists all pending votes. | The successor in a cell of 950 outbound-only voters: 13,600 to 11,500 frames, and 38% fewer function calls (simulated). Its time on real processes is not measured. |
| `c7f1b307`, `000ae0de` | [hang-931](../bugs/hang-931-mass-loss-passes-for-congestion.md) | It had cost two traced rounds 2 and 4.5 s. Later runs had their cut after the close, so only the tests show the gain. |
| `c3c4a273` | A voter passes the leader's last redirection on to its second delegate. | In one of four rounds of 250 real peers, a delegate dispersed just before the view arrived. That vote got its next request 6 s later, and the round took 9.0 s against 5.2 to 5.6 s. Only the test shows the fix. |

## Result

1,000 peers on 32 idle cores, one run each, p99 in seconds. `d32943d4` also has the work on the frames, the restores and the labels, so these gains are shared. No round had an abort.

| | target | `85cca663` | `1a01f7e3` | `d32943d4`, seed 12101 |
| --- | --- | --- | --- | --- |
| silent `mass_dropout`, rounds 1 to 3 | 12, 12, 7 | 15.9, 23.9, 11.1 (seed 12201) | 17.5, 23.0, 9.3 (seed 12001, traced) | 10.3, 13.1, 7.6 |
| a quarter of 50 servers, seed 12101 | 6 | 8.7 (a contended host) | 15.7 | 6.0 |

## Failures and wrong guesses

For the first two, a quarter of 50 servers of 5 Mbit/s is cut off among 500 simulated peers; three seeds, p99. Without a fault, such a round takes 3.5 s.

- **Candidates that ping the holders once their own connection to the leader stalls** should have found the outage a second earlier. The rounds took 4.7, 6.6 and 5.5 s, against 5.5, 5.9 and 5.1 s. It was removed.
- **Spreading the second uploads over all equally fast holders**, without the first three leaders, lowered the busiest server's bytes from 2.9 to 2.3 MB in one seed. With the previous change, the rounds took 5.2, 6.1 and 6.5 s. It was removed.
- **Redirecting all lost holders' fragments in one batch** (`edbaf16c`) looked right in a trace with five waves of requests. In four pairs of runs with 250 real peers, it had 388, 390, 329 and 590 requests, against 388, 388, 311 and 365 without it,
  and no fewer bytes. Only after kills were the frames of fragments a tenth fewer. It was reverted.
- **Dispersers that redirect fragments on the view alone** would save the successor in the cell of 950 voters 520 of its 13,600 frames, and need a cluster version. Not built.
- **The faster finding first gained only 0.5 s**, since the allowance of hang-932 hid it. The waits overlap, so each gain shows only once the longest one is gone.
- **A report was ignored for 20 s after its peer's return**, also in a new outage. One voter that had seen its delegate return from round 1's cut therefore kept it for 2.5 s more.
- **A stall at first waited for the allowance of the own uplink.** Every disperser has one after a burst, and a successor found 29 of its 39 lost holders 0.5 s late. An answer to a later request now replaces it.
- **A run of 500 real peers on 8 busy cores** took 28 s, of which 9 s were pre-votes that expired. The successor had a tenth of a core, so the run says little about an idle machine.

## What stands in the way

- **The ping timeout:** 4 of the 5 to 6 s from the cut to the close. It is what a slow voter is promised.
- **TCP's timeout grows with a burst's queues.** Of 27 lost holders in one traced cell, 16 were stalled 0.8 s after the ping; the last ones cost the short timeout, 1.4 s. So a view comes in two or three steps.
  "Unacknowledged for 0.5 s" would be faster, but needs the time of each write, and takes a queue for a loss.
- **A quarter of 50 servers is bound by the others' uplinks.** After the cut they send 43 MB of fragments and 6 MB for restores: 2.3 s if it were even, but the busiest has twice the mean (simulated, as above).
  A second delegate sends all 50 fragments, although 38 are often stored. Only the leader knows which, and asking it costs one or two batches.
- **Pings to the lost peers** are an eighth of the survivors' frames after a kill, and each is a dial (5,700 with 250 peers). They end the suspicions after a heal, so they stayed.
- **The waits after an abort** are unchanged: 16 s for an outbound-only voter that it newly lists as absent ([why](unknown-means-wait.md)), and 4 s for [the tunnel](holder-tunnel.md). No traced round of these workloads had an abort.
  The 16 s are the time in which an idle voter notices a broken connection, so only a lease can shorten them.
- **A checkpoint can still coincide with a burst**, if the servers return about 9 s before it.
