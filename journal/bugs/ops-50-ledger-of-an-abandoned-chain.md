# ops-50: after a recovery, every signing command failed

## Found

The tester of the operator's tools, a model. After a restore, `cluster recover` and a key order: "decision 6 has an invalid signature".

## Cause

The ledger kept the height and the key orders of the abandoned chain. It skipped the new chain up to that height, and refused an
order that it had already applied.

## Fix

The ledger stores the hash of its last merged decision. If the peer has another one or none, it merges again from the first decision,
and its key orders count as pending until then. Cost: a ledger of an earlier release reads the whole chain once.

## Test

`tests/operations/test_reverted_changes.py`: `test_signing_continues_after_a_recovery_has_abandoned_a_merged_order`.
