# retest7-2: a recovery lowered the minimum of votes to that of a refused order

- **Found by:** the tester of the fix of [recovery-41](recovery-41-first-round-has-the-old-minimum.md), a model, on real processes. It is a regression of that fix.
- **Symptom:** A minimum of 3 was pending in the backup, and a later order for 2 was refused with its quorum. After the recovery, the minimum was 2.
- **Cause:** The recovery compared the last ordered minimum with that of the status, which has no pending order; see [retest7-1](retest7-1-second-recovery-applies-a-withdrawn-order.md). The last value was also the wrong one: if the orders for 5 and then 2 have no known verdicts, the lost chain can have had 5.
- **Fix:** The command reads the pending orders from the restored decisions, which a peer without a quorum serves. It computes the highest minimum that the lost chain can have ended with, and the lowest that the new one can get. If the first is higher, it orders and names that.
- **Rejected:** The pending orders in the answer of `/v1/recovery/fetch`. A server of 0.3.0 would omit them.
- **Limit:** An order that is pending in the backup is still [judged again](operator-23-recovery-applies-a-refused-order.md), whole. Where its verdict then differs, as in a third of the modelled recoveries, the table test checks only that no unapplied value is submitted. Splitting such an order could override a later pending one.
- **Cost:** If the chain lacks an order on the minimum, the command reads the chain two to four more times. A lower minimum without a known verdict must be ordered again.
- **Test:** `test_refused_order_does_not_lower_a_minimum_that_is_pending_in_the_backup` in `tests/operations/test_recovered_settings.py`, and `tests/cluster/test_withdrawal.py`.
