# api-10: a removed peer answered votes with 202

## Found

The membership tester, a model. The peer had been removed while it was paused, and reported `removed`.

## Cause

The status came from the driver, which knows about exclusions and failed writes. The routes asked `Peer`, which does
not. For the same reason, a peer with `storage_error` called a round not final or not open although it had no
connection.

## Fix

The routes use `Driver.is_ready`, which is the status's `ready`. There is one stated exception, which settles the
contradiction between the pages: a peer that was ready until a write failed still serves its final rounds, and keeps a
vote pending.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_peer_that_hears_of_its_removal_refuses_votes` and
`test_peer_that_cannot_write_serves_only_what_is_final`.
