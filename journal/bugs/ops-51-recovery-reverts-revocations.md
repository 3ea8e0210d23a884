# ops-51: a recovery silently reverted a key revocation and a removal

## Found

The tester of the operator's tools, a model. After a restore and `cluster recover`, a revoked key enrolled a device, and a removed peer was registered.

## Cause

The peer used the ledger's key orders only if the order's signature needed them. Nothing compared the ledger's removals with the chain.

## Fix

The recovery's decision applies all key orders of the ledger. The command then submits each removal that the ledger has seen in a
decision. They are not part of the recovery's decision, since the restored disks can lack what a server had handed over.

A removal that is only signed is named in a warning. It cannot be repeated safely: the record of whether the network accepted or refused
it is lost with the chain.

## Cost

A recovery also applies key orders that were signed and never submitted.

## Test

`tests/operations/test_reverted_changes.py`: `test_recovery_keeps_an_enrollment_key_revoked` and
`test_recovery_repeats_or_names_a_reverted_removal`.
