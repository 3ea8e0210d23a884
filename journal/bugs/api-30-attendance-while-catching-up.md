# api-30: a peer that was catching up reported a final round as open

## Found

The clients tester, a model. `GET /v1/attendance` answered 200, with every peer as not having voted.

## Cause

The route had no check of readiness, and a peer that is behind can be the proposer of its old height.

## Fix

It waits for `Driver.is_ready`, and otherwise answers 503 with the cause.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_attendance_is_not_served_by_a_peer_that_is_catching_up`.
