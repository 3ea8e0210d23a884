# ops-72: `cluster recover` reported a recovery of a healthy network

**Found by** the tester of the operator's tools, a model, once.

**Symptom.** It printed "The network continues after round N", although it had changed nothing.

**Cause.** Any new height counted as its result, also that of a round which finished during the call.

**Fix.** It looks for a decision with `is_recovery`. Otherwise it says that the peers have decided a proposal of their own, which also
holds if its ballot has adopted one.

**Test.** `test_round_that_finishes_during_the_command_is_no_recovery` in `tests/operations/test_restores.py`.
