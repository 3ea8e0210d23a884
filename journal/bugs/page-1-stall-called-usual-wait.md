# page-1: a stall was called a usual wait

## Found

The pages tester, a model, in a browser. All intermittent peers had voted and no always-on peer had. The dashboard and
`cluster status` said that no action was needed, and the stall alert was suppressed.

## Cause

`diagnose_round` chose `waiting_for_intermittent_peers` from the sizes of the two groups, whoever had voted.

## Fix

The proposer asks whether the admitted votes and all intermittent peers together would satisfy the quorum and the
cohort minimums, and reports the answer as `needs_always_on_votes`. If they would not, the cause is
`waiting_for_votes`. A peer without a report applies the same rule to no votes.

## Cost

One optional field in `Progress`.

## Test

`tests/operations/test_stall_reports.py`: `test_round_that_lacks_always_on_votes_is_no_usual_wait`.
