# page-52: the status waited for phones after all of them had voted

## Found

The clients tester, a model. With a target of 80%, all 10 phones had voted and none of the 5 servers. The status said that
no action was needed, although only the servers' votes or the target timeout could end the wait.

## Cause

`needs_always_on_votes` tested the quorum and the cohort minimums, but not the participation target.

## Fix

While a round with a quorum waits for its target, the flag tests the target, and the cause is `waiting_for_votes`. The
dashboard and `cluster status` still say when the timeout ends the wait.

## Cost

`TallynetRoundStalled` now fires for such a round.

## Test

`tests/operations/test_stall_reports.py`: `test_round_that_lacks_always_on_votes_is_no_usual_wait[target]`.
