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

## In a round without reports

One case remained at first: the round's first vote is admitted, and its voter, all its holders and the proposer fail. The successor listed that voter. Making it wait for heartbeats of a quorum failed: inner nodes repeat their children's reports for 30 s.

A fixer, a model, then tried 24 combinations of failures among 15 peers (simulated), and found the case to be wider: 15 gave a wrong list. The silent loss of the proposer alone sufficed for 8 s, since the requester turned to the successor before the leader did.
With all holders down and a quorum left, the list stayed wrong for the whole run of 50 s. Cells without votes send no report, so the proposer had no fact to wait for.

| option | verdict |
| --- | --- |
| `--not-voted` fails in every round without a known vote | The route would still be wrong, or lose `not_voted` in every idle round, which programs of 0.3.0 may read. |
| The proposer asks the cells for reports | That starts the voting phase, so a read could cause an abort. |
| A poll for each request | A dashboard would poll the whole idle fleet every few seconds, and start elections. |
| No answer for a minute | It hides who is down. |
| **An answer that is marked as incomplete** | Chosen. It changes no step of a round. |

From cluster version 8, a proposer that knows of no vote sends `IncompleteAttendanceReply` unless two things hold. It is the first candidate, and has been since before the height or for 60 s. And no cell's unreachable holders are a quorum of its log.
One of the 24 runs still lists the voter, after an abort has released its cell: no running peer can recover that vote, and the manual defines the list in that way.

The same reply ends a lead: with one of five servers down and another wiped, no leader could recover its log, while the cells reported four reachable peers. So the route answered 503 until the heal, in 3 of 24 simulated cases. The proposer now answers if its polls have found no quorum that it can trust.

**Cost:** In a round without a known vote, `--not-voted` fails for a minute after the proposer's restart or election, and while the first proposer is down and no other is elected. It would list every peer then.
**Limit:** A cell that is cut off from a running proposer can admit a round's first vote. The list lacks that vote until the heartbeats have dropped the cell's holders, within about a minute.
A tester, a model, also saw it on real processes for 10 to 12 s, through a proposer that was itself cut off. Both stay open, and `test_attendance_lacks_no_first_vote_that_follows_a_partition` is expected to fail.

## Test

`tests/simulation/test_closing.py::test_attendance_never_lacks_an_acknowledged_vote`, `test_attendance_lacks_no_released_vote_that_can_be_recovered`, and `test_attendance_without_a_quorum_lacks_no_acknowledged_vote`; `tests/cli/test_missing_quorum.py::test_list_names_no_peer_as_not_voted_without_a_quorum`.
For a round without reports: `test_new_proposer_that_has_not_heard_of_the_first_vote_lists_no_voter`, and the tests of `test_closing.py` that begin with `test_attendance_is_unknown`. For the wiped server: `test_attendance_names_the_stopped_server_while_another_one_is_wiped`.
On real processes: `test_list_names_no_peer_as_not_voted_while_a_successor_knows_of_no_vote` in `tests/cli/test_missing_quorum.py`.
