# gateway-2: joins after a rollback let a second result become final

## Found

The tester of the gateways, a model, on real processes. 19 of 36 phones confirmed round 1 and slept. All servers were rolled back, 8 phones joined, and with the other 17 they made another result final.

## Cause

The confirming majority was one of the current registry. Majorities of two registries need not share a phone.

## Fix

If peers have joined or returned since the round opened, it also needs that majority of the opening registry. See [the decision](../decisions/joins-in-a-round.md), also for the rollbacks that nothing can detect.

## Test

`tests/simulation/test_confirmations.py`: `test_joins_do_not_replace_the_majority_with_which_the_round_opened`, `test_only_a_confirmed_loss_lowers_the_opening_majority`.

## Cost

New phones can no longer stand in for vanished ones in the confirmations of the round in which they join. No message or row changes.
