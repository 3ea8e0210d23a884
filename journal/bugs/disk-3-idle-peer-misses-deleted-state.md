# disk-3: an idle peer did not notice a deleted `state/`

## Found

The storage tester, a model, deleted each `state/` in turn after `first_missing_round` was null, and lost every round.

## Cause

The files were checked only in a commit, and the open descriptors still had the data.

## Fix

The driver checks them before each status, and every 10 s. It then reopens `state/`, as after a failed commit.

## Cost

Four `stat` calls and one read for each status, and one more wake-up of an idle peer in 10 s.

## Test

`tests/runtime/test_deleted_state.py`.
