# operator-1: a repeated import registered a whole fleet twice

## Found

The tester of the operator's tools, a model, on real processes. It took a new enrollment key, or a restore without `phones.sqlite`, which the backup list omitted.

## Cause

Only `ledger.json` said how far the chain had been merged, and it was copied without the file that had the phones.

## Fix

`phones.sqlite` has the hash of its last merged decision. If that is not the ledger's, the chain is merged again from its start. The import then returns the old indices, or refuses keys of another signing key.

`gateway ticket` without a running peer can still give a second index to a key that its directory has never seen. That index counts only if a phone enrolls with it.

## Test

`tests/gateway/test_import.py`: `test_directory_without_its_phone_file_registers_no_phone_twice`.

## Cost

A new enrollment directory, and each directory of 0.3.0 with phones, reads the whole chain once.
