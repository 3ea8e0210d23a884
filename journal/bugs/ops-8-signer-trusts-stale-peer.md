# ops-8: `sign --peer` issued an index twice

## Found

The operator tester, a model. The peer was catching up with an empty disk.

## Cause

`iterate_decisions` took any error for the end of the chain.

## Fix

Only 404 `not_decided`, which only a ready peer gives, ends it. A peer named with `--peer` must also be ready and reach
a quorum. `revoke` and `keys` share this code.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_signer_does_not_trust_a_peer_that_is_catching_up`.
