# ret-55: an upgrade forgot a removal if the remaining server started late

**Found by** the tester of the operator's tools, a model.

**Symptom.** 229189c had begun to remove 2 of 3 servers. After the upgrade, one round without the third turned `pending_removals` from
`blocked` to null, and both stayed registered.

**Cause.** The last decision's `leaving` was the only record of an unsigned removal (ret-51). It is empty while no remaining server is
reachable, since the leaving ones must then hold the votes. It is empty in a recovery too.

**Fix.** `History.unsigned_leaving_peers` is derived from the whole chain, and keeps its value over those two kinds of decision. Any other
empty `leaving` ends the removal, so one that an earlier release has dropped stays dropped. No format changes. Keeping the servers in
`leaving` was rejected: the layout would have no server for the votes.

**Test.** `test_unsigned_removal_outlives_a_decision_without_a_remaining_server` in `tests/simulation/test_removals.py`. The case of a recovery has no test.
