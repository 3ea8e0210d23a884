# Voters that vanish, and links that are thinner than their hint

## Problem

Three workloads missed their targets: `vanishing_voters` with faults in the last 5 s (the 10 s lease plus 2 s), `slow_last_voter` with wrong hints and 3% silent (15 s from round 2 on), and two rounds of `live_fleet`.
All times are the p99 from the last submit. At 1,000 real peers on 32 idle cores, seed 12101, one run each:

| window | `vanishing_voters`: `85cca663`; `1a01f7e3` | `slow_last_voter`: the same |
| --- | --- | --- |
| round 1 | 13.2; 13.0 s | 7.0; 6.8 s |
| round 2, with a window of 5 s | **17.5; 14.4 s** | **13.0; 14.6 s** |
| round 3 | 10.9; 10.6 s | 2.0; 4.8 s |

These rounds wait for timers, so the workloads ran in the simulator, which logged the voter that each leader awaited last. In 36 rounds of 100 peers, 40% of them with a paused leader and 40% with a paused proposer:

- **With a lease, little is added.** The cell closes 0.1 to 0.5 s after the last expiry, and twice about 2 s after it, when a paused server had just resumed. Elections and restores end during the lease.
- **Each window of 5 s took 11.9 to 14.7 s**, because some voter had no lease. It is awaited for 16 s from the first vote, from a later message, or on a successor from the request for leases.
- In `slow_last_voter`, that voter was one of the 3% that fell silent at the end of the *previous* round, whose `Final` lists it as reachable. The slow links were not the cause.

The floor is the lease, 0.2 s for the close, and the labels: 0.8 to 1.3 s, and 3 s in round 1. So 12 s are out of reach in round 1.

## Voters without a lease

| option | verdict |
| --- | --- |
| A successor counts from the first vote | Unsafe. Until the request for leases, a voter checks only its connection to the first leader. |
| Request the leases at the first vote | A voter that has vanished before still costs 11 s of a 5 s window, and a burst gets 600 requests. |
| Admitted voters renew too, and a lease outlives the decision | About 700 frames a second on one leader, while the round waits for it (calculated). |
| **An early lease**, renewed unasked every 4 s for 44 s after each decision | Chosen. It has the outage rule of the other lease, so it ends 13 s after a renewal. |
| **A voter that is silent since the decision** is awaited for 20 s from that | Chosen. That covers its next heartbeat, a broken connection and its catch-up. A leader that it has never dialled waits only 6 s. |

An early lease must end explicitly, or an idle voter would look like a vanished one. So its end is sent twice, also to a peer that is no longer one of the three leaders. A leader that has itself heard no one for 6 s ignores it.

| own gain; 250 real peers on 8 cores, windows of 5 s, seeds 12111 to 12113 | parent | with it |
| --- | --- | --- |
| Early leases: `vanishing_voters`, round 1 | 15.0, 15.1, 14.8 s | 13.1, 13.6, 12.8 s |
| The same, round 2 | 13.1, 13.0, 12.9 s | 11.6, 11.2, 10.5 s |
| Silent since the decision: `slow_last_voter`, round 2 | 13.4, 14.4, 13.5 s | 13.9, 14.4, 13.4 s |

**The second rule gains only the pause between two rounds beyond 4 s**, and the harness leaves about that much at 250 peers. With 10 s of pause, 300 simulated peers took 7.7 and 7.5 s, against 13.8 and 13.4 s without the rule.
With every submit 7 s later, 100 real peers on a busy machine took 6.3 against 12.5 s (one run each).

**Cost.** An outbound-only voter sends up to 39 more messages in an attempt. In `live_fleet` that is 1.2 KB a peer and round (simulated, 200 peers), and none of them follows its vote's admission.
An idle peer thus exceeds its usual 20 to 28 B/s by about 60 B/s (calculated) for 53 s after a decision. In that time, an outage of over 9 s can cost a voter its vote, where it took 16 s before.

## A backup's renewals

With both changes, 43 of 45 further simulated rounds with paused roles took under 11.3 s. One waited for returning voters, and one took 18.5 s: after a pause of the leader, a voter had addressed two candidates.
The backup renewed its lease for 8 s more, which is meant for a voter that misses the leader. The leader now adds those 8 s only if it has not heard the voter itself. That round takes 10.4 s.

## An overstated server

The workload's slow voters were all behind NAT. With `has_slow_servers`, one or two of them are servers, and the roster's 5,000 kbit/s make those delegates, relays or the proposer.
Rounds then took up to 65 s and missed running voters, and later rounds were no better ([vote-910](../bugs/vote-910-overstated-server-keeps-its-roles.md)).

Simulated: 200 peers, 60% behind NAT, `slow_share=0.04`, seeds 1; 2; 3. Each row includes those above it, and the other changes of that day.

| | round 1 | round 2 | round 3 | running voters missed |
| --- | --- | --- | --- | --- |
| before | 38; 57; 27 s | 28; 65; 26 s | 31; 32; 18 s | 6 |
| a shorter measurement, paced fragments, and votes through other delegates | 8.8; 18; 5.3 s | 9.8; 16; 2.1 s | 13; 2.0; 2.5 s | 2 |
| its children fetch the labels elsewhere | 8.8; 17; 5.4 s | 2.4; 8.6; 2.1 s | 3.2; 10; 4.3 s | 0 |

Real peers, 250 on a busy machine, seed 1, one traced run each: 18, 12 and 25 s before, 34, 51 and 88 s with only the first rule for the measurement, and 25, 7.5 and 9.6 s with all changes.
In the first two runs the server's rate was registered for no round. In the last it was for round 2. The 7.5 s were not traced; the 9.6 s are the wait for silent voters.

## Failures and wrong guesses

- **Three samples with equal differences** ended the measurement in the simulator and on outbound-only peers. On a real holder they were 0.57, 1.06 and 1.04 s, so the rule never applied where it mattered.
- **Reporting a rate after any three slow samples** failed the test of a right hint under load, whose samples look the same. So three only make the peer decline work, which costs nothing if it is wrong, and five are reported.
- **A slow delegate that went on dispersing**, while the voter hedged, tripled the work where every server was overstated: 306 s for 40 simulated peers. It now waits for the leader's request: 136 s. The earlier build missed a voter there.
- **The allowances for slow transfers** were a suspected cause of the long rounds. No simulated round showed one on a lease.

## The two slow rounds of `live_fleet`

**Their cause was not found.** With the early leases, one run of 1,000 real peers on another seed took 1.8, 1.5 and 1.5 s (`d32943d4`).
In the simulator, with 1,000 peers, CPU time and the same seeds, round 4 took 1.4 and 1.5 s; its roles differ from those of the real runs. These leads remain:

| lead | evidence |
| --- | --- |
| A proposer falls silent at the last submit | 2.0 to 2.6 s in three simulated rounds, and 3.9 s in one whose proposer was already the second candidate. About one round in 50 has such a loss. |
| A successor waits for a voter without a lease | Its 16 s end about 1 s before the last submit of a 25 s window, so any delay of the request shows. Early leases remove that wait. |
| The fold of round 1 rebuilds lost slices | It may do so after 60 s, which is just before round 4. In one simulated run with 2,000 probes, the 12 s before that round used over 5 minutes of CPU time, in checks that each examine every missing vote. |
| A checkpoint for returned servers | It came in round 4 of two fleets of 200 peers, and cost nothing. The layouts of 1,000 peers need none. |

## What stands in the way

- **The labels follow the lease.** Sending them before the close would overlap 1 to 3 s, but would show them to a voter that returns.
- **An overstated proposer or leader keeps its role** in the first round: 25 and 32 s in two real runs, for six copies of the labels. If it resigned, a fleet whose other candidates then fail would have no proposer.
- **A voter without any lease** still costs 16 s from the first vote: if the voting begins over 45 s after the decision, or after a checkpoint that changes its leaders.
