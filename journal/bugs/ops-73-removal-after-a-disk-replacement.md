# ops-73: a dead server's removal waited although `first_missing_round` had been null

**Found by** the tester of the operator's tools, a model, in three random sequences of procedures. `membership submit` said that the
network "may lose any votes" of the open round, and the removal stayed blocked for 240 s.

**Cause.** In each, a server's disk had been replaced, or servers moved, earlier in the same round. Take three holders: one has a new disk, one
is dead. An aborted attempt can have committed a vote on exactly those two, so the third's log proves nothing. Restarted holders can
also be too few for a search's quorum. Null on all three had meant that every vote was carried over, but the dead server's part of that
knowledge is stored nowhere else.

**Not changed.** This is the cost of [ret-33](ret-33-removal-without-a-carry-over.md), and the rule in `docs/guarantees.md`. Trusting
the remaining holders would bring that loss back. A durable record of each finished carry-over could avoid the wait; it was not tried.
The wait ends with the next final round, or with `--confirm-loss`. The manual now names the first way too.

**Test.** `test_final_round_ends_a_removal_that_a_replaced_disk_has_blocked` in `tests/simulation/test_outages.py` shows the wait, its end,
and that the vote counts.
