# hang-52: partly connected servers make the aborts repeat one or two layouts

**Found by** the simulator: seed 32 without sleeping peers, on commit 84fd1f5. Later commits run that seed differently.

**Symptom.** 9 servers in two cells, with a connected quorum of 7. Peer 5 cannot send to peers 1 to 4, and peer 6 is cut off from 0, 7 and 8.
One round had 9 aborts, which listed peers 2 and 3, or 1 and 4, as unreachable in turn. Directed runs had up to 15 aborts in 480 s.
Only the rotation of the proposer, every 16 heights, ended them.

**Cause.** `BlockedLeaders` ([hang-4](hang-4-partial-links-stall-round.md)) excluded nobody unless the quorum could spare all servers that a
blocked leader missed. The same poll then gave the same layout. In seed 32, peer 5 was the proposer, and its polls reached a bare quorum.

**Fix.** If those servers cannot be spared, the abort excludes as many of the blocked leader's own side as it can. If none can be spared, the
proposer is in no connected quorum, and exchanges itself for an acceptor that its poll has missed. To list a silent peer as reachable
excuses no source of a search. The choices depend on the height.

| directed runs, simulated | before | after |
| --- | --- | --- |
| 200 with a proposer that reaches a bare quorum | 54 with 13 or 14 aborts | at most 2 aborts |
| the worst of some 500 with cuts around the leaders of one cell | 15 aborts | at most 2 |

**Wrong guess.** The first analysis blamed a blocked leader, not the proposer. Over 1,000 runs with uniformly random cuts, and 300 with
those of seed 32, had at most 5 aborts: the loop needs a layout that the abort reproduces.

**Cost.** The exchanged acceptor may be down, and its roles then pass to their standbys. The choice of servers is still a heuristic.

**Tests.** The two tests in `tests/simulation/test_split_cells.py` in which the blocked leaders, or the proposer, lose their roles.
