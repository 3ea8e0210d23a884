# ops-5: `install` ignored a certificate with a new index

## Found

The operator tester, a model. After `keys revoke`, the operator signed a request again. `install` exited with 0 and kept
the void certificate.

## Cause

It looked only for a renewed signature of the same entry. The operator's ledger does not know an enrollment key's unused
certificates, so it issues another index.

## Fix

`install` refuses, and says to make a new request.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_certificate_for_another_index_is_refused`.

## Attempts and wrong guesses

Adopting the new index was rejected. The device cannot know offline whether its first certificate was registered, and
its database belongs to that index.
