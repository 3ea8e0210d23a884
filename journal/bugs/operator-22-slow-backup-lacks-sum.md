# operator-22: a slow backup had neither the votes nor their sum

## Found

The second tester of the operator's tools, a model. A sum of the open round was stored after the first pass over the blobs, and
replaced before the second. The database, which was copied between them, named it.

## Cause

The two passes assumed that a sum outlives the copy of the database.

## Fix

The backup begins the read transaction, lists the blobs, and checks that the peer has stored no decision meanwhile, since only a
later one lets it delete a blob. It then copies the new blobs before the pages. If there was a decision, or a listed file is gone,
it begins another transaction.

## Cost

A decision during the listing costs one more listing.

## Test

`tests/runtime/test_backup.py::test_slow_backup_has_the_sum_that_its_database_names`.

## Attempts and wrong guesses

Checking the copy against the sums of its chain cannot tell a lost race from a server that is no keeper, or is still repairing.

The tester's script waited for the source's erasure while the backup was stopped, which its read transaction now delays. The ported one waits for the other servers,
recovers after the backup's own last round, and also reads the tally.
