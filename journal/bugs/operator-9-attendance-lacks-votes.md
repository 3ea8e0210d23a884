# operator-9: a restarted proposer listed voters as not voted

## Found

The tester of the operator's tools, a model. For about a second, `/v1/attendance` listed phones with receipts, and the manual passes that list to a removal.

## Cause

The proposer answered before the cells had reported. A new leader also reports before it has recovered its log, and nothing marked such a report.

## Fix

The proposer answers once each open cell has sent a report of a recovered log within 20 s. A new process that knows of no vote waits 8 s for one. After an abort, it waits for a complete poll, and adds the released votes that can be recovered: the first fix still listed those voters. `membership list` waits 30 s for the answer. See [the decision](../decisions/unknown-means-wait.md).

## Cost

The route can answer 503 in those seconds.

## Open

While no quorum is reachable, a new proposer cannot learn a cell's votes, and answers without them. Withholding that answer would also hide which peers are down, which the dashboard needs just then.
No removal applies without a quorum, but a list from that time could be used later. The reply needs a field for the unknown voters.

## Test

`tests/simulation/test_closing.py::test_attendance_never_lacks_an_acknowledged_vote`, `test_attendance_lacks_no_released_vote_that_can_be_recovered`, and `test_attendance_without_a_quorum_lacks_no_acknowledged_vote`, which is expected to fail.
