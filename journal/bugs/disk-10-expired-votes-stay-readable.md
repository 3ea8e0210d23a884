# disk-10: expired votes stayed readable

## Found

The storage and clients testers, both models, found up to 97% of a removed device's vote in the file, 100 rounds later, and its hash in a row.

## Cause

`secure_delete = FAST` does not overwrite freed pages, and `Table.VOTE_IDS` was never changed.

## Fix

- `secure_delete = ON`. A commit that deletes votes also empties the WAL, which has old versions of the pages.
- The first commit after an upgrade fills the free pages and frees them again.
- `erase_removed_voters` deletes a removed device's ids from the expired rounds. Those of registered devices stay, for the answer to a repeated vote.

## Cost

Each expired page is written once more, and there is one checkpoint in each round. A removal reads one row for each expired round. Not measured.

## Test

`test_truncated_rows_are_in_no_file`, `test_upgrade_erases_the_pages_that_earlier_releases_freed` and `test_vote_ids_of_a_removed_peer_end_with_the_retention`.
