# ops-20: a killed `cluster init` left an existing directory incomplete

## Found

The journal admitted it (`cluster-init.md`).

## Cause

An existing directory is filled by several renames. After a kill between two of them, the next run deleted the staged
rest, which could hold the operator's key, and then refused the directory. `export`, `keys add` and `membership
request` share the code.

## Fix

A durable marker precedes the first rename. A run that finds it finishes the moves, and says that the directory has
the earlier command's output.

## Options that were rejected

Rolling back would delete files outside the staging directory, and `keys add` has already changed the ledger by then.

## Cost

Three more fsyncs for each such command.

## Test

`tests/runtime/test_files.py`: `test_kill_between_two_moves_is_completed_by_the_next_run`.
