# hang-4: partial links stall a round although 60% of the peers are fully connected

**Found by** the project's records ([partial-links.md](../decisions/partial-links.md)); a model tester showed it on real processes.

**Symptom.** With one cell, a needed vote stayed pending for over 500 s. With two cells, an abort every 30 s kept the same cells.

**Causes and fixes.** The first two are the reported ones. The third is from reading. The simulator's phase with partial
links (`simulation/partial_links.py`) found the others, in 4 of its first 1,310 runs.

| cause | fix |
| --- | --- |
| A voter that disperses by itself had no fallback. | After 15 s it uploads to the leader, which reaches each holder that the admission needs. So does a voter whose delegate has failed. |
| An abort's layout came from the poll, which reached the holders that their cell did not. | `BlockedLeaders`: the abort lists as unreachable the servers that the cell's best leader misses, while a quorum remains. |
| Voters that reach only a minority of a working cell had no cause to abort. | Their leader reports them. They cause an abort only if they would complete the quorum. |
| A proposer that heard only the blocked side excluded the working one: 13 aborts. | If it suspects most of those servers itself, it excludes itself instead. |
| Two proposers undid each other's layouts: 19 aborts. | From the third abort of a round, absent servers stay absent. |
| With a slower clock, a voter's requests were too far apart for a backup to take over. | A series of requests outlasts twice the gap. |
| A relay that missed a minority of its children was never replaced. | That of hang-8. |

The choice of servers is a heuristic, since the proposer knows only the leaders' links. The seeds allow it 8 aborts in two rounds.

**Since fixed as [hang-42](hang-42-holder-without-servers.md),** in 1 of 1,854 later runs: the layout's only server reaches a quorum of outbound-only peers, but no other server.
If the round needs the votes of those servers, it waits, since only the outbound-only peers could tell the proposer about them.

An abort now also omits running holders, which the carry-over excuses after one search. Requiring three changed the result in none
of 18 directed runs, because failed searches are repeated by other holders, so that change was dropped.

**False `no_quorum`.** The report of a partly connected leader replaced that of a better one. The proposer's count now includes the
peers that any current leader reaches. **Continued in [hang-41](hang-41-heartbeats-of-two-roots.md):** heartbeats that end at two roots are not added up, and a partly connected
proposer reports its own view. In 462 simulated runs, peers of the connected quorum reported `no_quorum` from heartbeats in 36
and from a proposer in 50, for up to 70 s. In an idle network it lasts as long as the fault. Sending heartbeats to several roots was considered;
it misses the case in which one side has a quorum.

**Cost.** A `Final` gives the excluded servers their roles back, so each round of a lasting fault can take an abort and 30 s.
Two rounds took 13 s in the median and 164 s at the 99th percentile (934 simulated runs).

**Tests.** `tests/simulation/test_connected_quorum.py`, `test_split_cells.py` and `tests/protocol/test_role_requests.py`. The tests
in `test_failover.py` of a peer that reaches one other now require the vote of every other peer.
