# page-2: a dead cohort was hidden among more than 12

## Found

The pages tester, a model, in a browser. A cohort that had always voted and had just died was "not shown, with more
votes".

## Cause

The history was sorted by the mean alone. The open round had the same mistake: a cohort that is unreachable tied with
those that had not voted yet.

## Fix

The history sorts by the lower of the newest and the mean share. In the open round, the share of unreachable peers
breaks a tie.

## Cost

None expected; not measured.

## Test

`tests/operations/test_stall_reports.py`: `test_cohort_that_has_just_died_is_shown_among_many`.
