# core-4: a slow backup postponed the erasure until the next commit

## Found

The core tester, a model. On an idle network, the votes were still in the files 120 s after the backup had ended.

## Cause

A reader blocks the checkpoint that empties the WAL, and only a commit repeated it.

## Fix

The file check every 10 s repeats a checkpoint that is due.

## Cost

None.

## Test

`tests/runtime/test_erasure.py::test_erasure_that_a_reader_has_blocked_ends_without_a_commit`.
