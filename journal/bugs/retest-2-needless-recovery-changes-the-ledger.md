# retest-2: a needless recovery still deleted an applied order from the ledger

- **Found by:** the tester of the fix of [admin-4](admin-4-refused-recovery-changes-the-ledger.md), a model, on real processes.
- **Symptom:** The stopped servers returned while `cluster recover` waited. The ledger lost an order that the chain had, and a later recovery lowered `minimum_label_votes` from 3 to 1 without a word.
- **Cause:** That fix took any ended height for a recovery, and compared the ledger with the chain as it was when the command began.
- **Fix:** The ledger changes only if the recovery has run a ballot, and only for orders beyond the chain's sequence after it. Usually none is, since the recovery's decision has overtaken them.
- **Test:** `test_ledger_keeps_an_order_that_the_peers_record_during_a_recovery` in `tests/operations/test_reverted_changes.py`.
