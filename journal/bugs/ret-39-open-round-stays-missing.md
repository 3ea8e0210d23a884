# ret-39: after a removal, `first_missing_round` stayed at the open round

## Found

A tester of server maintenance, a model.

## Cause

A holder with a new disk fetches its fragments of the open round's aborted attempts. Once most holders of such an attempt are
removed, those cannot be rebuilt, and only a final round's repair could conclude that a vote is lost.

## Fix

The open round follows the same rule: a fragment is no longer missing once every registered server has answered that it cannot
supply it. No loss is reported, since the removal has waited for the carry-over into a later attempt.

## Test

`tests/simulation/test_outages.py`: `test_removed_holders_of_an_aborted_attempt_leave_no_round_missing`.
