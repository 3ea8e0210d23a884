# operator-17: a peer could not start while a backup was reading its database

## Found

The tester of the operator's tools, a model; it was a known issue. The peer exited with "another program has a transaction open".

## Cause

A start must make durable the commits that a killed process has left in the WAL. It did that with a truncating checkpoint, which a
reader blocks.

## Fix

If the checkpoint is blocked, the start fsyncs the WAL and its directory, and the checkpoint stays due. Until it has run, the
header keeps its earlier `checkpoint_count`, and `last_erased_round` is 0.

## Cost

None.

## Test

`tests/runtime/test_erasure.py::test_database_opens_and_commits_while_a_backup_reads_it`.
`test_start_syncs_the_wal_if_a_reader_blocks_the_checkpoint` replaces the test that expected the refusal.
