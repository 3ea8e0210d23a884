# ret-42: a running server of a `--confirm-loss` batch was removed before its handover

## Found

The tester of server maintenance, a model. With 256 kbit/s uplinks, tallies were lost.

## Cause

`_select_applicable` applies a recorded confirmation whenever the polls miss the server, even if it has answered since.

## Fix

Open. After the fix of hang-6, the tester's case passed in its one rerun. A server that stops during such a handover is still removed.
Not tried: apply a confirmation to a server only while it is requested, and end the request once a decision lists the server as reachable.

## Test

`tests/simulation/test_removals.py`: `test_server_that_has_answered_after_the_confirmation_of_its_loss_hands_over`, expected to fail.
