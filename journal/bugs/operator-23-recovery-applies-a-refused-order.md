# operator-23: a recovery applied a settings order that the network had refused

## Found

The second tester of the operator's tools, a model, on real processes. The order had a quorum of 100% and a retention of one round. After a restore to before it, the next round applied it, and tallies were deleted.

## Cause

A recovery submitted every order of the ledger, which recorded no verdicts.

## Fix

The ledger records which settings orders a `Final` has applied. Of those that the restored chain lacks, a recovery submits only these. It [withdraws](admin-1-withdrawn-order-applies-after-a-recovery.md) the others, and names them, also in its dry run.

Omitting only the orders that were seen refused would not do: a ledger sees a verdict only at the operator's next command, and in the tester's case there was none.

An order that the backup has as pending is still judged again, with the round that is decided again. No order can withdraw another.

## Test

`tests/operations/test_recovery_lists.py`: `test_recovery_repeats_only_a_settings_order_that_was_seen_applied`.

## Cost

An applied order whose verdict the ledger has not seen must be given again. For a ledger of 0.3.0, see [upgrade-33](upgrade-33-old-ledger-lacks-verdicts.md).
