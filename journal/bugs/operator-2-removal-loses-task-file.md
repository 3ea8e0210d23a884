# operator-2: replacing the servers lost the file of the open task

## Found

The tester of the operator's tools, a model. Three servers replaced three while a file of 100 MiB was in transit. The removal
applied, and no server had the file.

## Cause

The status asked `TaskFiles`, but the evidence for a removal asked only `Repair`, which did not know task files.

## Fix

`Repair` has one `Share` for each `DataKind`, and both come from that list; see [the decision](../decisions/data-kinds.md). A
server that lacks a file also asks each leaving server, and is taking over until it has the file or all of those have denied it.
If one is silent, the removal says which file it may lose.

## Cost

A removal waits for the task files. `HandoverEvidence` has a trailing field, which 0.3.0 ignores.

## Test

`tests/simulation/test_data_kinds.py`: `test_procedure_keeps_every_kind`,
`test_removal_names_the_task_file_that_only_a_silent_server_has` and `test_task_file_that_no_server_has_delays_no_removal`.

## Attempts and wrong guesses

Counting every missing file as "taking over" would block all removals for ever once a file is lost, hence the denials.
