# api-50: two examples failed while a round waited for confirmations

## Found

The clients tester, a model, with `examples/http_client.mjs`. The first snippet of `docs/python-client.md` had the same gap.

## Cause

Since the fix of min-1, the round after `last_final_round` can be closed for a whole wave of visits. Both took `round_closed` for a failure.

## Fix

They say that the vote is not counted, and wait for the labels.

## Test

`tests/operations/test_unconfirmed_rounds.py`: `test_example_waits_for_the_labels_of_the_closed_round`.
