# storage-1: a round whose partial sum was lost stayed missing for ever

## Found

The fixer of the storage bugs, a model, by destroying the blobs in a test of something else. The round was in `lost_tally_rounds`
and also the `first_missing_round`, so no disk could be replaced.

## Cause

Its other votes waited for a fold, which needs the lost sum. Only lost votes and lost labels ended that wait.

## Fix

The votes of any round that a server lists as lost count neither for its status nor for a removal. A server that is no keeper does
not search for the sum, so it can still report the round as missing until that expires.

## Cost

None.

## Test

`tests/simulation/test_own_vote.py::test_round_that_has_lost_the_sum_of_some_votes_is_lost_and_not_missing`.
