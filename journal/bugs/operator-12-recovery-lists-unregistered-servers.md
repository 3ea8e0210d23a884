# operator-12: a recovery's list needed servers that the chain lacked

## Found

The tester of the operator's tools, a model, on real processes. Three gateways had joined after the backup and were lost. The list had six servers and a quorum of four.

## Cause

It was the ledger's newest list, less the removed servers.

## Fix

A recovery's list omits the servers that are not registered, and the command prints those that remain. It is also subject to the check of [reports-3](reports-3-list-without-a-running-quorum.md).

## Test

`tests/operations/test_recovery_lists.py`: `test_recovery_omits_a_listed_server_that_is_not_registered`.

## Cost

A gateway that joins again needs `gateway publish --add` again.
