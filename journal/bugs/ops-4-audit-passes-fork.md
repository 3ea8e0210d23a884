# ops-4: `audit` passed a forked network

## Found

The operator tester, a model. A `diverged` peer had another result for the round, and was counted as not answering.

## Cause

Only peers that served the round were compared, and a peer that is not ready serves none.

## Fix

Every peer that answers has its newest decision compared with that height of the longest chain. The hashes make that one
comparison cover its whole history. A peer's `conflicting_peers` fails the audit too, since the other side may run on
another host.

## Cost

Three more requests for each peer.

## Test

`tests/cli/test_command_effects.py`: `test_audit_fails_for_a_fork_on_a_peer_that_is_not_ready`.

## Reproduction

The script forked the network by a restore, which now stops it (disk-1). It now restores and recovers all five peers, and then
gives one its disk with the first result, as does `tests/operations/test_recovered_forks.py`.
