# core-22: one unreadable blob file made a tally unreadable on every peer

## Found

The second core tester, a model. A flipped bit in an ext4 inode made `open` fail with `EBADMSG`. All nine servers answered 503,
and an open round waited for the tally's timeout.

## Cause

Every error but three counted as transient, so the server neither answered nor repaired. A search counted on a source for as long
as it answered pings.

## Fix

Only a lack of descriptors or memory is transient; any other error is damage. A search also asks further sources once a reply is
late by twice the ping timeout and the link's delay.

## Cost

If the file system cannot replace the file either, the server reports `storage_failing` until it is repaired. A source that is
over 8 s late can cause a second transfer.

## Test

`tests/simulation/test_data_kinds.py::test_server_that_cannot_read_its_blobs_blocks_no_read` and
`tests/runtime/test_blob_files.py::test_only_a_failing_device_makes_a_blob_count_as_lost`.
A file whose error passes is listed again by the next file check, since it may be the only copy: `test_blob_is_listed_again_once_its_read_error_has_passed`.
