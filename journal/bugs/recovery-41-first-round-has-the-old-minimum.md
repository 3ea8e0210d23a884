# recovery-41: the first round after a recovery published labels of one vote

- **Found by:** a lead from reading, which the developer of the operator's tools, a model, reproduced on real processes.
- **Symptom:** The minimum of votes was raised after the backup. After `cluster recover`, the open round had labels of one vote, and its tally needed no permission. Signed reads were off for that round too. If the ledger had not seen the verdict, the minimum stayed at 1.
- **Cause:** Only a `Final` changed the settings, and the recovery [withdrew](operator-23-recovery-applies-a-refused-order.md) every order without a known verdict.
- **Fix:** From cluster version 8 on, a recovery's decision gives its round the pending values of a higher minimum and of signed reads; at first [also the target and the timeouts](retest10-1-recovered-round-has-an-undone-target.md). That follows from the chain alone, so no record changes. The next round has the old values again, unless the `Final` applies the orders as usual. A withdrawal keeps the [highest possible minimum](retest7-2-refused-order-lowers-the-minimum.md), since no `Final` refuses such an order.
- **Rejected:** Verdicts in the recovery's decision. They need the ledger's knowledge in the request, and would apply a quorum or a task without its checks.
- **Side effect:** The encoding of labels depends on the minimum. A catch-up across such a recovery must therefore fetch the labels afterwards; without that, a wiped server was not ready within 120 s.
- **Limit:** A backup of cluster version 7 keeps its settings for that round. So does a round in which an adopted proposal alone restores the quorum. An order for signed reads without a known verdict is withdrawn and named, since it may never have passed its check.
- **Cost:** An order that is pending in the backup has these effects one round early.
- **Test:** `test_first_round_after_a_recovery_has_the_raised_minimum` and the two tests that follow it in `tests/operations/test_recovered_settings.py`.
