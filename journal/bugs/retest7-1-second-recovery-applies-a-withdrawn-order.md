# retest7-1: a second recovery applied the settings of a withdrawn order

- **Found by:** the tester of the fixes of [recovery-41](recovery-41-first-round-has-the-old-minimum.md) and [recovery-42](recovery-42-refused-quorum-reverts-other-settings.md), a model, on real processes. It is their regression.
- **Symptom:** A `Final` refused an order with a quorum, a minimum of votes and a retention of one round, and a recovery withdrew it. A second recovery from the same backup applied that retention, which deleted tallies.
- **Cause:** The order that kept the minimum had the withdrawn order's sequence, and the ledger stores verdicts by sequence. As in [retest7-2](retest7-2-refused-order-lowers-the-minimum.md), the recovery took the ledger's orders above the chain's sequence for the orders that the new chain would get. The ledger also has overtaken ones, and the chain has pending ones.
- **Fix:** One function, `plan_withdrawal`, starts from the orders that the next `Final` will judge. It repeats values only of an order that the recovery submits. Its own settings order has a sequence above every one of the ledger.
- **Rejected:** A sequence from the clock. The command builds the order more than once, and the copies must be equal.
- **Test:** `test_second_recovery_repeats_no_value_of_a_withdrawn_order` in `tests/operations/test_recovered_settings.py`. `tests/cluster/test_withdrawal.py` checks 78,840 modelled recoveries: each pair of orders in each state, each backup, and one or two recoveries. All 18 cases of that table fail with the old functions.
