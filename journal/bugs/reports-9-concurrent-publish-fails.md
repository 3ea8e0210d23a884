# reports-9: one of two concurrent `gateway publish` reported a false failure

## Found

The tester who tried other projects' bug reports, a model, on real processes. Both lists were applied, and one command blamed another ledger.

## Cause

It expected its list to be the chain's last.

## Fix

It succeeds if the chain has its list, and writes the newest one to `server_list.bin` under the directory's lock.

## Test

`tests/operations/test_recovery_lists.py`: `test_list_that_a_concurrent_one_follows_is_published`.

## Cost

None.
