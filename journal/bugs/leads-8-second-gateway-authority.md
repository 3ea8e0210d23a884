# leads-8: `gateway certify` created a second authority

## Found

The tester of suspected losses, a model. In a directory without the authority's files it exited with 0, and no phone trusted the certificate.

## Cause

`GatewayAuthority` creates absent files, and only `publish` checked for them first.

## Fix

`init`, `certify` and `publish` share `load_authority`. It creates one only for a network without a list, and compares an existing key with the list's.

## Test

`tests/operations/test_recovery_lists.py`: `test_certify_creates_no_second_authority`.

## Cost

None.
