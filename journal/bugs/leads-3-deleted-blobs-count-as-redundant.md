# leads-3: deleted blobs counted as redundant

## Found

The tester of suspected losses, a model. `state/blobs/` of one of two servers was deleted while it ran. The status stayed null,
and replacing the other disk lost 18 of 20 tallies.

## Cause

The names of the files were listed only at the start, and the scrub read one file in 10 s.

## Fix

Each status, and the file check every 10 s, lists again each round's directory whose inode or ctime has changed. Files that are
overwritten stay listed, so any damage also starts a verification of all blobs. The first stored round is missing until that has
ended and the sums are examined again.

## Cost

One `stat` for each retained round in each status. After damage, one read of all blobs, 8 files every 20 ms.

## Test

`tests/runtime/test_missing_round.py::test_deleted_blobs_are_missing_until_they_are_fetched_again`,
`tests/runtime/test_blob_files.py::test_deleted_files_are_found_without_a_read`, and
`tests/simulation/test_data_kinds.py::test_loss_of_many_blobs_is_missing_until_all_are_fetched`.
