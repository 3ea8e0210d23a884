# operator-11: a recovery could not repeat a removal that had needed `--confirm-loss`

## Found

The tester of the operator's tools, a model, on real processes. Each `cluster recover` exited with 1, before it had published the list.

## Cause

The ledger kept only the index of a decided removal, and the list came last.

## Fix

The ledger keeps the options of each removal that it has seen in a decision. The list is published before any other step that can fail.

## Test

`tests/operations/test_recovery_lists.py`: `test_recovery_repeats_a_removal_with_its_confirmed_loss`.

## Cost

A removal that only a ledger of 0.3.0 has seen still has no options. The command then fails, after the list, and names the peers.
