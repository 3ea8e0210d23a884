# operator-8: a recovery with an old ledger left all gateways silent

## Found

The tester of the operator's tools, a model, on real processes. The ledger predated the first ticket. The command exited with 0 and published no list, so no gateway signed again.

## Cause

It asked only the ledger whether the network had phones.

## Fix

The chain decides whether a list is due. If the list cannot be published, the command fails and names the missing file. It only warns if neither source knows of a phone: the gateways of such a chain still sign, and the manual of 0.3.0 asked for no backup of the authority.

## Test

`tests/operations/test_recovery_lists.py`: `test_ledger_without_phones_publishes_the_list_or_fails`.

## Cost

None.
