# disk-36: a recovery removed a running phone

## Found

The tester of the disks, a model. A mistyped `--lost` removed a running intermittent peer.

## Cause

The recovery's poll asks only acceptors.

## Fix

The route refuses an intermittent peer as lost. It is in no quorum of acceptors. Cost: a lost phone needs `membership revoke` afterwards.

## Test

`tests/cli/test_removals.py`: `test_recovery_refuses_an_intermittent_peer_as_lost`.
