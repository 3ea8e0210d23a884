# ret-5: removing stopped servers destroyed tallies, and `submit` reported success

## Found

The project's records. Stopped or cut-off servers were removed at once, and a leaving one after 10 minutes without
progress.

## Cause

Silence and a timeout counted as permission. The script's 20 minutes without a removal were not traced, since that timer
is gone.

## Fix

As for ret-2, such a server stays leaving. The poll carries the rounds whose search has failed while a source was
silent, and `submit` fails and names them. `membership revoke --confirm-loss` signs `Removal.is_loss_confirmed`, with
which a silent peer is removed at the next decision. A server that answers still hands over.

## Cost

A dead server with the last copy stays registered, and counts in the quorum, until the operator confirms the loss.

## Test

`tests/simulation/test_removals.py`: `test_dead_server_with_the_only_copy_is_removed_only_with_a_confirmation` and
`test_confirmation_does_not_spare_a_running_server_its_handover`.
