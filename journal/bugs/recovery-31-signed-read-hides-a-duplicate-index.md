# recovery-31: signed reads hid a duplicate index, so its revocation removed the registered phone

## Found

The tester of the recovery fixes, a model, on real processes. Two phones had tickets for one index. The second got `invalid_signature`, and the removal of that index needed no `--force`: [operator-4](operator-4-revocation-hits-the-registered-phone.md) was back.

## Cause

Two fixes of this round met. Only the enrollment recorded a duplicate, and a visit now ended at its first, signed read. The test of operator-4 sends the enrollment directly, and the wrapper with which older scripts ran turned signed reads off.

## Fix

If a valid ticket in the header has the key that has signed, the read is refused as an enrollment is: the index is recorded, and the code is `other_key`. Neither client changes.

## Test

`tests/gateway/test_signed_reads.py`: `test_read_with_a_second_ticket_of_an_index_records_the_duplicate`.

## Cost

Up to three more signature checks for a read whose signature has failed.
