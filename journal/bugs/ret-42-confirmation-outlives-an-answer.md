# ret-42: a running server of a `--confirm-loss` batch was removed before its handover

## Found

The tester of server maintenance, a model. With 256 kbit/s uplinks, tallies were lost.

## Cause

`_select_applicable` applied a recorded confirmation whenever the polls missed the server, even if it had answered since.

## Fix

A decision that lists a server as reachable voids the confirmation of its loss. Each peer derives that from the chain
(`Keyring.unreachable_since_acceptance`). The submitter stops requesting a removal once it is recorded, since its repetitions would
renew the confirmation. A new submission of a confirmation is always recorded again, and counts from that decision on.

Rejected: applying a confirmation only while it is requested. A restart of the submitter would then cancel that of a dead server.

## Cost

If a server dies during its handover, the operator must submit the confirmation again. So must one whose dead server the recording
decision still lists as reachable. Each repeated confirmation takes a decision, which can be an abort.

## Test

`tests/simulation/test_removals.py`: `test_server_that_has_answered_after_the_confirmation_of_its_loss_hands_over` and
`test_void_confirmation_is_renewed_only_by_a_new_submission`.

On real processes with a slow uplink, the paused server stayed registered in 10 of 10 runs. In 9, its handover then finished and every tally
was readable. In the first, on an overloaded machine, it had not finished 120 s after the pause. That run kept no logs, and 150 simulated
runs did not repeat it.
