# operator-9: a restarted proposer listed voters as not voted

## Found

The tester of the operator's tools, a model. For about a second, `/v1/attendance` listed phones with receipts, and the manual passes that list to a removal.

## Cause

The proposer answered before the cells had reported. A new leader also reports before it has recovered its log, and nothing marked such a report.

## Fix

The proposer answers once each open cell that can commit has sent a report of a recovered log within 20 s. A new process that knows of no vote waits 8 s for one. `membership list` waits 30 s for the answer. See [the decision](../decisions/unknown-means-wait.md).

## Cost

The route can answer 503 in those seconds. Two gaps remain, and the manual names them: the votes of a cell that has had no quorum since the proposer started, and those that an abort has released and that are not yet recovered.

## Test

`tests/simulation/test_closing.py::test_attendance_never_lacks_an_acknowledged_vote`.
