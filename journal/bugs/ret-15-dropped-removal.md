# ret-15: `submit` printed "applied" for a removal that was dropped

## Found

The operator and membership testers, models. A key rotation or 10 minutes without a decision dropped the batch.

## Cause

The command took an empty `pending_removals` for success.

## Fix

It starts from the member list, which now names the leaving and removed peers, and follows the decisions. Only those let
it succeed. `pending_removals` says `accepted` only for what the chain has recorded.

## Cost

One request for the member list.

## Test

`tests/cli/test_removals.py`: `test_dropped_removal_is_not_reported_as_applied`.
