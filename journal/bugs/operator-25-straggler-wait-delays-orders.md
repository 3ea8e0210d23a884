# operator-25: orders waited for the whole straggler timeout

## Found

The second tester of the operator's tools, a model. With a timeout of an hour and one peer without a vote, `keys submit` had no result after 180 s.

## Cause

A round with enough votes got no checkpoint, since its `Final` was taken to be near. That also held back joins, removals, sums, renewals and the limit of a height's size.

## Fix

A round counts as ending only in the first 30 s and the last 16 s of its straggler wait. In between, every cause of a checkpoint applies, and folds do not yield. The checkpoint carries the timer. Changes that could take the quorum still wait for the result ([votes-31](votes-31-checkpoint-takes-the-quorum.md)).

## Cost

None with the default timeout of 30 s.

## Test

`tests/simulation/test_closing.py::test_order_is_recorded_during_a_long_straggler_wait`.
