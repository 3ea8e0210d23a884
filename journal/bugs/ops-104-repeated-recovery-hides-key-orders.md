# ops-104: a repeated `cluster recover` did not report reverted key orders

- **Found by:** the tester of the operator's tools, a model, by reading.
- **Cause:** The command compared the key orders only if it had advanced the chain itself. An interrupted run can restore the quorum with an adopted proposal, which lacks them.
- **Fix:** It always compares them. So it also fails for an order that was signed and never submitted, and says how to submit it.
- **Test:** `test_recovery_that_finds_a_quorum_reports_missing_key_orders` in `tests/operations/test_restores.py`. It has no interruption, only the resulting state.
