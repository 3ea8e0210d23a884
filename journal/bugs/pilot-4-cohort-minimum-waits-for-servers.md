# pilot-4: a cohort minimum waits for servers that never vote

- **Found by:** the tester who ran a keyboard pilot from the manual, a model.
- **Symptom:** With `non_voting` servers and a cohort minimum, round 1 waited for a vote from the servers' cohort, although every phone had voted.
- **Cause:** A cohort's minimum was a share of all its members, for a round and for a switch of the task.
- **Fix:** From version 8 on it is a share of those that vote. The quorum still counts every registered peer.
- **Left:** At version 7 the rule stays, because acceptors of 0.3.0 check it. A vote of abstentions through enough of those servers ends such a round.
- **Cost:** None.
- **Test:** `test_cohort_minimums_do_not_wait_for_servers_that_never_vote` in `tests/changes/test_stopping_orders.py`.
