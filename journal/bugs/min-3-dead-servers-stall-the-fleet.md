# min-3: losing 3 of 5 servers stalled the other 70%

## Found

The documents admitted it. A model tester showed it with 5 servers and 5 intermittent phones.

## Cause

Only always-on peers accept a decision, and a removal is a decision.

## Fix

`cluster recover --lost` removes the dead servers (disk-9). It cannot be automatic: the same silence results if the three servers are cut off, and
they can then decide.

## Cost

The network waits for the operator.

## Test

`test_running_majority_continues_once_the_operator_names_the_dead_servers`.

## Reproduction

The script submitted a removal, which needs the lost quorum, and now runs `cluster recover --lost` in its place, as does
`test_vote_from_before_the_loss_of_the_servers_counts_after_the_recovery`.
