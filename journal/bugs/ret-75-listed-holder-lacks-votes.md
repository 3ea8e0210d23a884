# ret-75: a holder that had missed votes counted because the decision listed it

## Found

The tester of the disks, a model, on the fix of ret-70. A server voted and lost power, and the round's `Final` still listed it as reachable.
`first_missing_round` was null, and the loss of 2 other disks of 7 lost the tally.

## Cause

The wait for a partial entry ended with the attempt. From then on, the decision's reachable set counted as proof of stored fragments.

## Fix

A partial entry names the holders without a receipt. At the `Final`, each holder stores those that the decision lists, and waits for their
own confirmation of that round, as for a new disk (ret-73).

Cost: if such a server stays down, the status is set until it is removed, or a round finishes 10 minutes later.

## Test

`tests/simulation/test_share_confirmations.py`: `test_decision_lists_a_holder_that_has_missed_votes`.
