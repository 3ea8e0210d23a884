# operator-9: a restarted proposer listed voters as not voted

## Found

The tester of the operator's tools, a model. For about a second, `/v1/attendance` listed phones with receipts, and the manual passes that list to a removal.

## Cause

The proposer answered before the cells had reported. A new leader also reports before it has recovered its log, and nothing marked such a report.

## Fix

The proposer answers once each open cell has sent a report of a recovered log within 20 s. A new process that knows of no vote waits 8 s for one. After an abort, it waits for a complete poll, and adds the released votes that can be recovered: the first fix still listed those voters. `membership list` waits 30 s for the answer. See [the decision](../decisions/unknown-means-wait.md).

## Cost

The route can answer 503 in those seconds.

## Without a quorum

A new proposer then cannot learn a cell's votes. Withholding its answer would also hide which peers are down, which the dashboard needs just then. The first plan was a new message with the unknown voters.
None is needed: the reply names the unreachable peers, so the requester sees that they leave no quorum. The attendance then has `is_complete` false and no `not_voted`, and `--not-voted` fails with that cause. That also holds for a proposer of 0.3.0.

One case remains, for as long as the heartbeats lag, up to a minute (simulated). The round's first vote is admitted, and its voter, all its holders and the proposer fail before any other peer has heard of it.
The successor lists that voter, as it would with a quorum after the abort, since no running peer can recover the vote. Making it wait for heartbeats of a quorum failed: inner nodes repeat their children's reports for 30 s.
One case of `test_attendance_is_unknown_if_the_proposer_is_lost_with_the_only_vote` shows it, and is expected to fail.

## Test

`tests/simulation/test_closing.py::test_attendance_never_lacks_an_acknowledged_vote`, `test_attendance_lacks_no_released_vote_that_can_be_recovered`, and `test_attendance_without_a_quorum_lacks_no_acknowledged_vote`; `tests/cli/test_missing_quorum.py::test_list_names_no_peer_as_not_voted_without_a_quorum`.
