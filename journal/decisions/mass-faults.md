# Mass dropouts and heals at 1,000 peers

## Problem

`mass_dropout` should take 8, 12 and 5 s, and a heal 8 s and 15 V. [The last changes](recovery-budget.md) had been timed only in the simulator, whose peers share no cores and no disk.
So both workloads were traced on `79114480`, with 1,000 peers on 32 otherwise idle virtual cores and seed 9901. The peers got 20 to 25 cores; the kernel, the harness and the host took the rest.

## Where the time goes

[The rows are defined here](where-the-time-goes.md#how-each-row-is-counted). It is one traced run, whose emulator was overloaded. It did not record the run queue, so *sending* includes the wait for a core.

| `mass_dropout`, s | round 1: killed after the votes | 2: killed half-way | 3: no fault |
| --- | --- | --- | --- |
| **p99; limit** | **19.8; 4.3** | **23.2; 4.3** | **9.9; 4.3** |
| CPU time to 90%; per core | 253; 7.9 | 362; 11.3 | 177; 5.5 |
| acknowledged: 50%, 90%, last | 11.4; 12.1; 12.2 | 13.8; 15.9; 16.2 | 6.7; 7.3; 7.5 |
| tallied | 11.7; 15.3; 16.8 | 17.8; 18.9; 20.6 | 7.6; 7.6; 7.7 |
| proposal received | 18.4; 19.0; 20.6 | 22.2; 22.7; 23.0 | 9.1; 9.4; 9.6 |
| labels read | 19.7; 19.7; 20.6 | 23.1; 23.2; 23.2 | 9.8; 9.9; 9.9 |
| commit: p50, p99 | 0.25; 1.2 | 1.2; 4.6 | 0.02; 0.3 |
| paths to 90%: computing, disk, sending, propagation, timer, client | 0.7; 0.7; 8.8; 1.6; 6.1; 1.5 | 0.5; 8.6; 6.3; 1.1; 6.3; 0 | 0.3; 0.1; 5.2; 1.1; 1.6; 1.3 |

The labels have no long tail. The last tally tasks are last because they restore the slices of killed holders. The limit has no fault in it; a thin voter whose delegate is killed needs 3.2 s more.

`partition_heal` took 15.7 and 5.7 s from its two heals. The 18 s around the first used 420 s of CPU time:

| messages | count | cause |
| --- | ---: | --- |
| pings and pongs | 144,000 | Each peer confirmed each of its suspects' return by itself: 38,000 pairs. With 200 peers, the status check sent 36% of the pings. |
| fragments | 32,000 | These are needed. But a quarter left in a first wave, and the rest 4 to 6 s later. |
| restores and rebuilds | 35,000 | Returned holders lack the slices of votes that one side has admitted, and rival leaders' views reassign slices. |
| polls and their replies | 22,000 | 300 holders of partial votes asked for a renewal. A proposer that no longer led kept refusing them, so they also asked the backups. |

## Changes

Each has a directed test that fails without it, except the last two. Few gains could be separated: a run of 1,000 peers takes four minutes, and the host's load moves it by more than most changes.

| change | cause that it removes | own gain |
| --- | --- | --- |
| A checkpoint for a sum that follows another skips its 6 s, and none begins in the first 6 s of a voting | The restart of 300 keepers voids their receipts, so the first checkpoint omits the sum. The second then erased all votes, or closed the cells, just as round 2 began. | Round 2, seed 9911: 24.6 to 15.9 s; commits from over 1 s to under 20 ms. The host was calmer in the later run. |
| A disperser remembers when it has sent *each* fragment | It had one time for the vote. A request for two fragments made it drop all further requests for 1.5 s, while the leader took them as served. | With the next row, 24 simulated peers, six seeds, from the heal to the admission: 1.2 to 2.8 s, against 0.8 to 6.2 s (medians 2.5 and 4.7). |
| The leader requests missed fragments after each batch of receipts | It waited a hedge timeout after the *last* returned holder, and holders return over 3 s. | See above. |
| It moves no fragment while 8 or more holders are returning | A leader that had kept its quorum sent a voter up to 20 requests, one for each return. | Not separated. |
| A holder adopts the returns that its leader's view shows | Suspicions travelled with the view, but their end did not. | Not separated. |
| The status check pings two servers in 8 s during a voting | After a heal, each answer released the next two pings. | Its pings in round 3 of `mass_dropout`: 3,654 to 1,188. |
| No renewal is requested for 20 s after a heal, and a proposer that stops leading is no longer blocked | See the polls above. | Such requests from 3 s after the heal: 2,800 to 140 (another seed). |
| A heal restarts a blocked backup's delay; a voter stops asking a blocked leader once its own has a quorum | A backup that was preempted before it saw its quorum stayed *required*, and voters kept it so. | Not separated. |
| A substitute passes over a source that has refused a connection, and after the close waits for no copy in transit | The restores of round 1 ended in 3 s of idle ticks, each of which released one further request. These two waits are the probable causes. | None that could be shown; see the result. |
| A voter leaves a silent delegate that the leader misses among 8 | Its own upload had extended that delegate's timeout by 6 s. One such voter delayed a round by 3.3 s. | Simulated: the second upload leaves after 2.2 s, against 8.1 s. |
| The first ping to a source that the leader misses waits for the budget of pings | 10,000 dials to killed peers in 5 s. | None that could be shown: the budget's own rate took their place. |
| The transport reads no TCP state of an interrupted connection | 3% of the CPU time during a partition (profile of 200 peers). | Not timed. |

## Failures and wrong guesses

- **Rebuilding on a few fast holders**, each for 12 consecutive voters and with the same sources, was built to merge frames. The restores of round 1 took 44 s of CPU time with it and 42 s without (seed 9911), and
  ended no sooner. A rebuilder on one side of a partition received 92 V, against 41 V for the worst peer before. It was removed.
- **The first version of the checkpoint's rule did nothing.** It asked whether *this* proposer had omitted the sum, and the first checkpoint had chosen another proposer. Its test, with ten peers, kept the same one.
- **The requests for a renewal were blamed on the returned servers.** With several cells those ask for none. A test that could not make them ask showed that.
- **The simulator shows none of the heal's gain** with 140 peers (7.9 against 7.8 s): its holders return together.
- **Two runs were lost to other load.** With 200 peers on about two cores, frames took 4 to 6 s and the healed round was not final after 100 s. With 1,000, the host withheld two thirds of the CPU time, and the start-up timed out.
  The unchanged build was not run under either load.

## Result

Each column is one run of 1,000 peers on 32 virtual cores, and passed its checks. They did not run in turn, and the host withheld up to 30% as much CPU time as a run used. The release's figures are
[older](latency-measurements.md#second-series), from another machine. **Every target is missed.**

| p99, s | target | release | `79114480`, seed 9901, traced | first changes, seed 9911, traced | `ebfb1e7e`, seed 9912, independent harness |
| --- | --- | --- | --- | --- | --- |
| `mass_dropout`, rounds 1 to 3 | 8, 12, 5 | 13.0, 25.5, 7.9 | 19.8, 23.2, 9.9 | 17.4, 24.6, 8.6 | 17.8, 16.9, 9.4 |
| `partition_heal`, from each heal | 8 | 15.6, 11.7 | 15.7, 5.7 | 24.2, 6.5; emulator overloaded | about 19 and 10 |
| its rounds 1 and 3, which need no heal | | 17.8, 22.9 | 15.0, 18.6 | 19.2, 27.5 | 19.3, 18.2 |
| its worst upload, V | 15 | | 59 | 66 | 50 |
| `leaders_lost`, silent, round 3 | 6 | | | | 9.9; 3.5 without a fault (this repository's harness) |

Only the gain in round 2 of `mass_dropout` is larger than the differences between runs. **The heal is not shown to be faster.** In the last run, 99% of its votes were acknowledged 3 s earlier than in the first,
but the labels came 9.5 s after that, against 3.6 s. That run was not traced, so a cause among these changes is not excluded. With 240 simulated peers, the decision follows the heal by 7.1 and 8.7 s with them (seeds 9912 and 9913), and by 7.1 and 8.2 s without.
The shorter waits of the restores were not traced either, and round 1 did not become faster.

Simulator sweeps passed 212 seeds on the first changes, and 400 on the second. One of 900 on `ebfb1e7e` was cut off after 150 s. Its first failure, seed 9911251, was an older bug: a negative age in a `LeaseRequest`
after a clock had jumped back.

## What stands in the way

- **CPU time.** Round 3 has no fault, and needs 163 s of it: 5.1 s on 32 cores, and 7 s on the 23 that the peers get. 66,000 frames of fragments cost about 1 ms each, for both sides and with the timers that pace them.
  Round 1 also has about 30,000 handshakes. Two medium holders connect only for large votes; sending those through fast delegates would save two fifths of both (calculated), for 0.5 V more a peer. It was not built.
- **The links.** The limit of 4.3 s leaves out the copies of the labels. A relay sends six to ten of 94 KB, and a substitute up to 15, so the proposal takes 1.8 s, and 2.3 s after a loss. So 5 s is out of reach without any CPU time.
- **Lost slices are restored only after the kill**, which takes 4 to 5 s. Standbys would need a further copy of each slice.
- **An incompressible vote is delta-coded first**, which is 18% of the CPU time in the first 5 s of a round (profile of 200 peers). The choice of the mode is part of the format, so a shortcut needs an exact bound.
- **Leaders still duel after a heal.** With the first changes, cells began ballots until 17 s after it, and each rival's view reassigned slices: 13,000 requests for restores. The voters' rule came later, and was not traced.
- **A silent loss is found after about 4 s** in a burst, and a thin voter then uploads its vote again for 3.2 s.
- **The worst peer's 15 V** are about what a fast relay and delegate sends in a round of these votes without a fault (14 to 17 V).
