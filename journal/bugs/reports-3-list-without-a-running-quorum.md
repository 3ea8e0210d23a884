# reports-3: `gateway publish --add` could stop all receipts

## Found

The tester who tried other projects' bug reports, a model, on real processes. With one of three gateways down, a replacement was listed before its first start. The quorum rose to three, of two running servers.

## Cause

Any join of the ledger could be listed.

## Fix

Every list is refused unless a quorum of its servers is registered and answers a new poll. The last decision's reachable peers would be too old for that.

## Test

`tests/operations/test_recovery_lists.py`: `test_list_whose_quorum_has_never_run_is_refused`.

## Cost

One poll of the acceptors and one listing of the members for each list.
