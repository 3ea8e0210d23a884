# api-20: `round permit` printed a traceback for a round above 2^64

## Found

The clients tester, a model. It had no script.

## Cause

The option had no upper bound, and MessagePack has.

## Fix

Every command's round has the API's range.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_permit_refuses_a_round_that_cannot_exist`.
