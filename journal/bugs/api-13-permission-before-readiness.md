# api-13: a valid permission got 403 during a catch-up

## Found

The leads tester, a model. The phone had slept through a key rotation.

## Cause

The permission was checked against the keys that the peer knew before it had caught up.

## Fix

The route waits until the peer is ready, within the request's timeout, and checks then.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_permission_is_not_judged_by_a_peer_that_is_catching_up`.
