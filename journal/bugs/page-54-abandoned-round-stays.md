# page-54: a running dashboard showed a round that a recovery had decided again

## Found

A tester of the operator's tools, a model.

## Cause

The dashboard kept final rounds by their number.

## Fix

Each refresh compares the newest kept round's decision hash with the peer's, and starts over if they differ.

## Cost

One more record is read in each refresh.

## Test

`tests/runtime/test_missing_round.py`: `test_dashboard_reads_rounds_again_that_are_of_another_chain`.
