# vote-31: the round stays undecided if the proposer and the leader crash during the proposal

**Found by** the core tester, a model.

**Symptom.** With no voter running, both were killed after the first chunk of the proposal. The other five servers did nothing.

**Cause.** A proposal turned off the standby leader's watch, and a backup proposer acts only on a leader's report.

**Fix and cost.** Those of hang-1: each holder with a log entry asks for a leader from 30 s after that entry, until the decision.

**Test.** `test_round_becomes_final_after_the_leader_and_the_proposer_stop_during_the_proposal` in `tests/simulation/test_resumption.py`.
