# vote-50: a server that reached only the phones aborted a healthy attempt, which dropped acknowledged votes

## Found

The tester of servers, a model. The fixes of ret-31 and hang-42 had caused it together.

## Cause

The phones connect to a server that the layout omits, so its own polls find a quorum. It aborted the attempt for its own return, or
for its own vote after 30 s. That abort listed the running holders as unreachable, which excused them in the carry-over.

## Fix

A return causes an abort only if the poll reaches most holders. For the other causes, each outbound-only peer now states its own vote
and the highest count that a leader has announced. If the phones still reach the layout's servers, and more votes are admitted than
the responders would repeat, the omitted side aborts only once its running voters are a quorum. It waits 960 s if the other side can finish the round.

Cost: such a side cannot count the votes of intermittent peers, so it may wait for more votes. A quorum that needs its votes still
drops those of offline voters, and so can an abort within seconds of the first acknowledgement, before the count has reached a phone.

Failed: waiting 960 s whenever the other side had a quorum of votes. On real peers, that side reached too few acceptors to decide.

## Test

`tests/simulation/test_outages.py`: `test_server_that_reaches_only_phones_drops_no_acknowledged_vote`.
