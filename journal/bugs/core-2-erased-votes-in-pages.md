# core-2: erased votes stayed readable in the database file

## Found

The core tester and the tester of outside assumptions (outside-4), both models. With no fault at all, slices of other peers' votes
were in `peer.sqlite` hundreds of rounds after `last_erased_round` had passed them.

## Cause

`secure_delete` zeroes a cell when its row is deleted. A B-tree rebalance moves live cells, and leaves their old bytes in the
unallocated region of the page, where no later deletion finds them.

## Fix

After the checkpoint that follows an erasure, `PageEraser` zeroes that region in each table leaf that has passed through the WAL
since the last erasure. A start does it for the whole file, which covers a power loss, a backup and the files of earlier releases.
The format is unchanged. [The decision](../decisions/page-erasure.md) has the options.

## Cost

No fsync. Each checkpoint reads 25 bytes of each WAL frame, and an erasure reads the recorded leaves. A start reads the file once
more. Not timed.

## Test

`tests/runtime/test_erasure.py`: `test_no_file_has_a_moved_copy_of_an_erased_vote` searches all bytes of all files after each of
147 erasures, and `test_start_erases_the_copies_that_an_earlier_release_has_left` first shows that the workload leaves copies.
