# ret-53: a failed search counted as a finished carry-over

## Found

A tester, a model, on the fix of ret-32. One server had acknowledged votes alone. The others returned, and it stopped or paused during the
carry-over. `first_missing_round` was null on all running peers, and replacing its disk lost the votes.

## Cause

Only the cell's leader reported the carry-over, by the rule that lets the cell close, for which an excused, silent holder proves that a vote
is absent. The old holder stopped reporting once any leader was active.

## Fix

`carry_confirmations.py`. A server reports the open round while its log of an aborted attempt has a vote that is neither admitted again nor
proven lost by a search that every registered old holder has answered; it asks the leader for that. The holders of the open attempt report
it until half of each aborted attempt's holders have confirmed that they have no such vote, since a commit is on a majority. A removed holder
does not count, and one with a new disk confirms, so a vote that is lost for good blocks nothing. Closing a cell is unchanged.

The strict rule for all voters, which failed for ret-31, now applies only to the votes that a log admits.

Costs: two message types. While over half of an aborted attempt's holders are down, the round stays missing until it ends or they are removed, even if
they had no vote. After a restart or another abort, that holds even if their votes were carried.

This fix covered only aborted attempts with one cell of up to 16 holders; [ret-71](ret-71-old-holders-of-larger-networks.md) covers the others.

## Test

`tests/simulation/test_carry_confirmations.py`. On 3 real servers and 11 phones, the status stays set while the server is stopped. After a
pause, all votes count.
