# ret-33: a stopped server was removed with the only copy of the open round's votes

Superseded by [the ledger](../decisions/ledger.md).

## Found

A tester, a model. One server acknowledged votes during an outage of the others, and stopped. The others returned, and its removal
needed no confirmation.

## Cause

A poll showed only the leaders that were still carrying votes over. No running peer knew of a vote, so no leader had started,
and that silence counted as evidence.

## Fix

`carry_evidence.py` needs one of two positive answers. Either a leader of each cell has ended its searches, or no responder's log
of an aborted attempt has a vote, and the responders with their disks are half of the holders of each old cell of the leaving servers.

Cost: the poll's reply has two more fields. If over half of an old cell is silent or wiped, the removal of one of its holders
needs `--confirm-loss`, even if that round had no vote.

Failed: requiring that half also of a cell whose holders were removed in turn. It blocked the third batch of
`test_repair_keeps_a_tally_readable_while_its_holders_are_replaced`, although the first had needed the same evidence.

## Test

`tests/simulation/test_outages.py`: `test_stopped_server_with_the_only_copy_of_a_vote_is_not_removed`. The loss repeated on real
peers; `membership submit` now names the open round, and the vote counts once the server has returned.
