# page-4: the dashboard contradicted itself or left things unexplained

## Found

The pages tester, a model, in a browser. Submitted votes were "yet to vote" without a quorum; gauges and sentences
disagreed for 2 to 3 s; an absent estimate had no explanation; an old tab said that a restarted dashboard did not
answer.

## Cause

The gauges came from the attendance and the sentences from the older status. The proposer knows acknowledged votes
only. A new dashboard has a new secret.

## Fix

Under an alert the reachable gauge shows the count of the status. Otherwise the sentence follows the gauges, and the
reason of the status is shown only if its count is theirs. The other three texts now say what is known.

## Cost

None expected; not measured.

## Test

`tests/operations/test_stall_reports.py`: `test_gauge_shows_the_count_of_the_alert`,
`test_sentence_follows_gauges_that_are_newer_than_the_status`, `test_absent_estimate_is_explained`.
