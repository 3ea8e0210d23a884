# api-11: `Client` exceeded its limit, and raised foreign errors

## Found

The clients tester, a model. A call took 21 s with a limit of 12 s. `timeout=inf` raised `OverflowError`, and `None`
raised `TypeError` after the vote was sent.

## Cause

The limit applied to each socket operation, so the proof and the request each had all of it. `get_tally` made a second
request with a new limit.

## Fix

Each call has one deadline, which `DeadlineSocket` applies to every operation. A timeout that is no number is refused
before anything is sent. The constructors raise `ClientError` too.

## Cost

None expected; not measured.

## Test

`tests/test_client_contract.py`: `test_proof_and_request_share_one_deadline`,
`test_invalid_timeout_is_a_client_error_without_an_effect` and `test_invalid_arguments_are_client_errors`.
