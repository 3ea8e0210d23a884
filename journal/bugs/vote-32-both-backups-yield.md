# vote-32: a round stays open after its first leader and proposer return

**Found by** the core tester, a model.

**Symptom.** The phones voted through the backups and stopped. When the first leader and the first proposer returned together, both backups
yielded, and neither of the returned peers knew of a vote.

**Cause.** Each backup relied on the other to address the returned peer.

**Fix.** That of hang-1, which was not enough: in the test, the leader then reported 0 votes for ever. It had completed phase 1 before its
absence, had nothing to append, and so never met the backup's higher ballot. A leader now sends an empty `Accept` after 30 s without progress.

**Cost.** Two messages with each holder every 30 s, while an open cell is idle.

**Test.** `test_round_becomes_final_after_both_backups_have_yielded_their_roles` in `tests/simulation/test_resumption.py`. It drops the backups'
messages after the heal, since four seeds without that all won the race on the old code.
