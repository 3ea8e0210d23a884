# ops-31: SIGHUP interrupted a peer in the middle of an event

## Found

The operator tester, a model, as a lead from reading. The project's test then showed it.

## Cause

Every command turns SIGHUP into `KeyboardInterrupt`, and `peer run` replaced only the handlers of SIGTERM and SIGINT.
The exception could leave the protocol's state half updated before the flush of a stop. Only the unclean exit was shown,
not such a state.

## Fix

SIGHUP stops a peer like SIGTERM, unless it is ignored, as under `nohup`.

## Cost

The exit status after SIGHUP is 0 instead of 1.

## Test

`tests/cli/test_command_effects.py`: `test_hangup_stops_a_peer_between_two_events`.
