# gateway-7: a presence that was not held lasted 4 s instead of 10

## Found

The tester of the gateways, a model. A phone that renewed every 7 s got `round_closed`.

## Cause

One field was both the end of the held request and of the lease. The lease began with the answer, so it was 10 s only after a full hold.

## Fix

The lease lasts 10 s from the request, and at least 4 s from the answer.

## Cost

A phone that vanishes just after a change of the status is awaited for up to 10 s, not 4.

## Test

`tests/gateway/test_presence.py::test_presence_that_is_not_held_lasts_ten_seconds`.
