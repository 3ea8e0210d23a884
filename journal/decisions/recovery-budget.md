# A budget for the recovery

## Problem

A mass dropout and a heal cost far more than their data needs. The simulator logged every message of 1,000 peers, with the caller of each ping. In the 5 s after a kill of 30%, the survivors sent
47,000 pings to suspected peers, each a dial. In the 15 s after a heal they sent 138,000 pings and cleared 80,000 suspicions, each with a handshake.
On 1,000 real peers, dials and handshakes were about a quarter of the CPU time, and the cores were the limit.

## Changes

Simulated figures are single runs with 140 peers of `partition_heal` or `mass_dropout`, seed 11, without CPU time. Several changes were measured only together, as stated.

| change | cause that it removes | gain |
| --- | --- | --- |
| A server pings two of the silent servers on which a margin depends, and not all | This status check sent over half of all pings to suspects, during the round. | Its pings in two rounds of `mass_dropout`: 24,700 to 3,000, though the later run was silent. In `partition_heal`: 55,900 to 6,000. |
| A token bucket for repeated pings to suspected servers; a return refills it | Each role pinged each suspect at 0, 1, 3 and 6 s. | Not separated. |
| A voter watches three of the holders that lack its vote | It watched half of its cell until its admission. | Its pings in the healed round: 5,000 to under 1,000. |
| Requests for receipts count as pings for an outage | The first finding waited for a ping interval. | The redirections begin at 2.1 s in place of 3.5 s. |
| A pre-vote awaits the sender of a large proposal for 2 s | Its answer came 0.1 s too late, and the duel repeated the labels. | Round 1 from the proposal to the decision: 20.6 to 4.3 s; after a silent dropout, 28.5 to 10.6 s with the other early changes. |
| A voter uploads again to the first of four fast holders that answers; no large fragment goes to an absent holder | It uploaded 94 KB to a second silent holder, or to a slow one. | Round 1 closes at 7.9 s in place of 11.7 s, with the earlier finding. |
| The leader requests the fragments of returned holders at once | It waited 2 s for further holders, and then 2 s for a stall. | The first fragments leave about 3 s earlier. The round was *slower* in that run, 13.7 s against 9.7 s, for the next cause. |
| The incumbent names itself to each follower that returns; a mutual suspicion ends in one exchange | The other side's candidate preempted the incumbent, and its voters kept asking it. | From the heal to the labels: 13.7 to 8.2 s. Seeds 12 and 13: 10.4 and 8.1 s. |
| No outage lasts beyond a heal, and spare sources get no ping for one | The load of the heal looked like an outage, whose short timeouts redirected fragments. | Real peers only; see below. |
| Folds rebuild nothing while the round is urgent | 311 MB of an old round's fragments travelled after a heal. | Real peers only. |
| No maintenance checkpoint begins in a burst | One began 5.5 s into round 2 of `mass_dropout`, and 316 MB of fragments were sent in place of 190 MB. | Real peers only. |
| A quota of label pages; a large cell's views and progress at most once in an interval | A leader sent the labels 25 times. A heal caused 36,000 views. | In the directed test, 3 pages in place of 24. |

## Real peers

One traced and profiled run of each workload, with 1,000 peers on 32 idle cores, seed 11. Both passed their checks. **That build had only the early changes**: the two limits on pings to suspects, the earlier
finding, the pre-vote, the first rule for substitutes, and the three rows on a heal's messages. The other rows answer what this run showed, and were not timed at this size: a second series was cut off by its own time limits.

| p99, s | round 1 | 2 | 3 | 4 | target |
| --- | ---: | ---: | ---: | ---: | --- |
| `mass_dropout`, killed | 17.2 | 20.6 | 11.1 | | 8, 12, 5 |
| its CPU time, all peers | 288 | 393 | 218 | | |
| `partition_heal`; rounds 2 and 4 from the heal | 15.1 | 24.8 | 20.9 | 16.6 | 8 from a heal |
| its worst peer, V | 23 | 50 | 26 | 83 | 15 |

The targets are missed. Round 3 of `mass_dropout` has no fault, and round 1 none for its first 8.5 s: that is the CPU time of 1,000 votes of 94 KB. An earlier traced run used half the CPU time for round 3; whether the profiler,
the host or the code explains that was not measured. Without CPU time, the simulator needs 5.4 s for that round, of which 3.2 s are the upload on 256 kbit/s. A relay sends up to 15 V of such labels without any fault.
No pong carried an outage in `mass_dropout`, which has none. In the healed round, 97,000 did, of 327,000; the peers sent 316,000 pings.

With most of the later rows, 300 real peers on a busy machine had their labels 11.8 s after the heal, and each sent 55 pings in that time, against 316.

On the last build, with a load of 90 to 120 on 32 cores, they had them 18.1 s after the heal of round 2, and 5.9 s after that of round 4, in which a fold no longer ran. The worst peer sent 42 V.
In that load, 400 peers of `mass_dropout` took 11.3 s for round 1, and no pong carried an outage.

A silent quarter of the servers (`leaders_lost`) took 7.9 s on 60 real peers. That is 6 servers, too few for an outage, so the leader waits for the ping timeout. It was not timed on a larger fleet.
With 6 servers among 60 peers, `slow_last_voter` took 12.3 and 4.0 s.

## Wrong guesses

- **Votes of up to 48 KB were still hedged to any holder.** On downlinks of 250 kbit/s every delegate was overdue, and 60 votes were dispersed 184 times. With the rule for large votes, it is 67 times.
- **The rebuilds' sources were the suspected cause of the pings.** They sent an eighth. Counting by caller took five minutes, and should have come first.
- **The first substitute that is not overdue** is a bad choice for a thin voter: its own upload has inflated its hedge timeout to 3 s. One voter waited 3.4 s although two substitutes had answered.
- **The leader's hedge timeout delayed the finding of an outage** for the same reason: the pongs of thin voters wait behind their uploads. The finder now uses only the slowest answer of its prompt servers.
- **Not pinging the sender of an outage's notice** would save some pings, but delays its suspicion by 2 s. It was reverted.

## Not built

- **Finding a silent delegate before the upload ends.** A ping ahead of the upload would save up to 1.5 s. But 1,000 processes answer late in every burst, and a wrong guess doubles the upload.
- **Rebuilding all lost votes of a cell on a few fast holders** would merge their requests into a fifth of the frames (calculated), about 20 s of CPU time.
- **A poll's replies still carry an accepted proposal** once for each blocked proposer that lacks it: up to 26 V at one relay. Omitting it from later partial replies is unsafe if the first one is lost.
- **`RoleRequests` stays.** It is the only rule by which a backup leads for voters that miss the leader, and the tests of partial links need that. Forwarding their requests through an elector would replace it.
  `BlockedProposers` is gone: a refusal is a field of the health record.
- **Probing a rate that is registered too high** ([hang-6](../bugs/hang-6-queue-for-other-peers.md)) would take an overloaded fast server for a thin one. It was not tried.

## Few servers

With 60 real peers, of which three accept connections (1,000, 256 and 256 kbit/s), `vanishing_voters` took 93, 27 and 30 s, also after the fix of [hang-701](../bugs/hang-701-stale-allowance-delays-the-close.md).
The only fast server was the proposer, which gets no voters, so one thin server dispersed every vote. A proposer or leader with most of its cell's capacity now stays a delegate: 44, 20 and 8 s (one run each, on a busy machine).
The rest is the labels: those of round 1 occupy these three uplinks for 17 s. With 300 simulated peers and 15 servers, round 1 takes 8.6 s, of which 6.9 s are the labels, whose floor is about 4.4 s.
