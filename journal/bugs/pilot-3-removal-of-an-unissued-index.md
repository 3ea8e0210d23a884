# pilot-3: a mistyped removal locked out a future phone

## Found

The tester of a pilot, a model. The removal of an unissued index of an enrollment key was reported as applied. The intended phone stayed, and the next new one was refused as revoked.

## Cause

The operator's ledger reserves a key's whole range, so `membership revoke` takes each index in it for issued. `submit` did not compare the batch with the registry.

## Fix

`submit` refuses the batch if it has an index of an unrevoked key that is not registered, expired or removed. `--allow-unregistered` revokes an unused ticket. The output names any other index that had no device. The member list gains `expired`.

## Cost

A script that revokes an enrollment key's unused tickets needs the option.

## Test

`tests/cli/test_keys.py::test_removal_of_an_index_that_a_key_has_not_issued_is_refused`.

## Attempts and limits

`revoke` is offline, and cannot know what a key has issued. Indices that the operator key has signed were issued, so they need no option.
