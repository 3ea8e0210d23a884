# leads-7: the status was null while one server had the only copy of an announced task

## Found

The tester of suspected losses, a model; it was a known issue. Replacing that server's disk lost the file.

## Cause

The status covered only the tasks that a round had had. In reading, a second case appeared: after a salvage had lost a row of a
file, its index still said "verified".

## Fix

An announced file that is not on the fsynced disk makes the open round missing. A start drops each file that lacks a row, so it is
fetched again.

## Cost

A start makes one index lookup for each 64 KB of task files.

## Test

`tests/simulation/test_data_kinds.py`: `test_procedure_keeps_every_kind` and
`test_task_file_that_has_lost_a_row_is_fetched_before_the_status_is_null`.
