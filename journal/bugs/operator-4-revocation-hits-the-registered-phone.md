# operator-4: revoking a duplicate index removed the registered phone

## Found

The tester of the operator's tools, a model, on real processes. A restored enrollment directory issued one index twice. The second phone got `other_key`, and the revocation of that index needed no `--force`.

## Cause

Only the handshake of peers recorded a duplicate index.

## Fix

A gateway verifies the refused ticket, and records its index in the same row.

## Test

`tests/gateway/test_import.py`: `test_index_of_two_tickets_is_not_removed_without_force`.

## Cost

One signature check for each such refusal.
