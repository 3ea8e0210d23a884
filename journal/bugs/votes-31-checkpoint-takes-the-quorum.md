# votes-31, votes-35: a checkpoint took the quorum from a round in a long straggler wait

## Found

The reviewer of the fixes of closing, a model. Three expired phones returned, or two voters were removed, and a round that had its quorum then waited for more votes. Both were caused by the fix of [operator-25](operator-25-straggler-wait-delays-orders.md).

## Cause

That fix allowed checkpoints after the quorum. Only the joins of devices other than servers were held back there.

## Fix

While a round only awaits stragglers, a checkpoint applies no join, no registration and no removal of a voter. Key and settings orders, and removals of other peers, cannot raise the number of missing votes.

## Cost

Those changes wait for the result, as in 0.3.0.

## Test

`tests/simulation/test_closing.py::test_change_takes_no_quorum_from_a_round_in_a_long_straggler_wait` and `test_returning_phone_takes_no_quorum_from_a_round_in_a_long_straggler_wait`.
