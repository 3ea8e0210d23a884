# hang-52: two partly connected servers make the aborts alternate between two layouts (open)

**Found by** the simulator: seed 32 without sleeping peers, on commit 84fd1f5. Later commits run that seed differently.

**Symptom.** 9 servers in two cells, with a connected quorum of 7. Peer 5 cannot send to peers 1 to 4, and peer 6 is cut off from 0, 7 and 8.
One round had 9 aborts, one more than the seeds allow, and was final after 120 s.

**Cause,** from the decisions. Eight aborts listed peers 2 and 3, or 1 and 4, as unreachable in turn, and never peer 5. `BlockedLeaders` excludes the
servers that a blocked leader misses ([hang-4](hang-4-partial-links-stall-round.md)), not that leader. Its rule that absent servers stay absent
does not apply once the quorum has no peer to spare.

**Not fixed.** 40 directed runs with such cuts in both directions had at most 5 aborts, so there is no test. A fix could exclude a leader that
is blocked in two successive attempts.
