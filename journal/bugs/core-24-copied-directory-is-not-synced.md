# core-24: a power loss emptied a copied directory, with a final round

## Found

The second core tester, a model. Three servers ran from fresh copies, finished a round, and lost power within 30 s. Their
databases and keys were empty.

## Cause

`cp` and `tar` sync nothing, and a start synced only a WAL that had frames.

## Fix

Unless the disk is proven current, a start syncs `state/`, the files at the top, the directory and its parent, before the first
commit. The main file is synced through a descriptor that stays open, since closing one would release SQLite's locks.

## Cost

About 15 fsyncs at a start after a reboot or a copy, or one `syncfs` if there are 256 files or more. Not timed.

## Test

`tests/runtime/test_backup.py::test_start_syncs_each_file_of_a_copied_directory`.

## Attempts and wrong guesses

The first version skipped every current disk, and the tester's script still lost the round: on the host of `cluster init`, the copy of a new directory counts as current. So a first start always syncs.
