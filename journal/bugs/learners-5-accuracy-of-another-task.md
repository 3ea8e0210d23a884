# learners-5: the dashboard decoded old accuracies with the open task

## Found

The tester of the learners, a model. After a task with half as many classes, old rounds showed twice their accuracy. With other probes, the reading thread raised an error.

## Cause

The dashboard took the sizes from the status, which describes the open round, and compared labels across tasks.

## Fix

It reads each round's settings, and shows a changed share only within one task.

## Cost

Two more requests for each round, once.

## Test

`tests/operations/test_true_reports.py::test_accuracy_of_a_round_is_decoded_with_its_own_task`.
