# admin-4: a refused recovery deleted an applied settings order from the ledger

- **Found by:** the third tester of the operator's tools, a model, on real processes.
- **Symptom:** `cluster recover` was refused, since the other servers were only stopped. They returned. A later, real recovery neither repeated nor named an order that had applied, and `minimum_label_votes` fell from 3 to 1.
- **Cause:** The command withdrew doubtful orders from the ledger before its first request, so that no interrupted recovery could leave them there. The ledger had already merged their decisions, and never read them again.
- **Fix:** The ledger changes only after the recovery has ended a height. Since [admin-1](admin-1-withdrawn-order-applies-after-a-recovery.md), the recovery's own decision overtakes those orders, so an interrupted command needs no earlier write.
- **Test:** `test_refused_recovery_leaves_the_ledger_unchanged` in `tests/operations/test_reverted_changes.py`.
