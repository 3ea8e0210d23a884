# operator-27: `--not-voted` listed a voter that had gone offline

## Found

The second tester of the operator's tools, a model. An outbound-only peer got its 200 and stopped.

## Cause

The command added all of the attendance's `unreachable`, which has peers with and without a vote.

## Fix

The attendance also has `unreachable_voters`, which the command subtracts. `unreachable` keeps its meaning, since programs and the dashboard use it.

## Cost

One more field.

## Test

`tests/cli/test_intermittent.py::test_voter_that_has_gone_offline_is_not_listed_as_without_a_vote`.
