# core-21: a repaired database hid the loss of a task's file

## Found

The second core tester, a model. After a flipped bit, the salvage dropped one row of the file. The status was null, and the next
disk replacement lost the file.

## Cause

The index of the files still said that it was verified.

## Fix

A start drops each file that lacks a row, so it is missing until it is fetched again. It was found and fixed in parallel, with
[leads-7](leads-7-announced-file-not-missing.md).

## Cost

The whole file is fetched again, and not only the gap.

## Test

`tests/simulation/test_data_kinds.py::test_task_file_that_has_lost_a_row_is_fetched_before_the_status_is_null`.
