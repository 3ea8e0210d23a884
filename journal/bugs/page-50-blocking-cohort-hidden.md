# page-50: the dashboard hid the cohort that blocked the round

## Found

The clients tester, a model, in a browser. A cohort had 1 vote and 3 unreachable peers of 4, behind 12 cohorts of sleeping phones without a vote.

## Cause

Unreachable peers only broke a tie of the share of votes (page-2).

## Fix

The list alternates between both orders. Sorting by unreachable peers alone would hide a reachable cohort that never votes.

## Test

`tests/operations/test_stall_reports.py`: `test_mostly_unreachable_cohort_is_shown_among_many_without_a_vote`.
