# retest10-3: a recovery withdrew the correction of a retention, and tallies were deleted

- **Found by:** the tester of the settings across a recovery, a model, on real processes.
- **Symptom:** `--retained-rounds 1` was pending in the backup, and was corrected to 100 before any round had it. After the recovery, the next `Final` deleted the tallies.
- **Cause:** The ledger had not seen the correction's verdict, so the recovery withdrew it. The first order was in the chain.
- **Fix:** The recovery keeps and names the highest retention that the lost chain can have had, by the rule [for the minimum of votes](retest7-2-refused-order-lowers-the-minimum.md).
- **Wrong guess:** That the rule fits unchanged. A ledger of release 0.3.0 has no verdicts, so the old retention replaced a lower one that had applied. A submitted order that nothing can refuse now counts as applied.
- **Cost:** The higher retention of an order that was refused or never recorded is kept too, until the operator lowers it. An order on the retention that the chain lacks makes the command read the chain two to four more times.
- **Test:** `test_recovery_keeps_a_higher_retention` in `tests/cluster/test_withdrawal.py`.
