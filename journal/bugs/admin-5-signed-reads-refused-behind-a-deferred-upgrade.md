# admin-5: signed reads were refused while their upgrade was only deferred

- **Found by:** the third tester of the operator's tools, a model, on real processes.
- **Symptom:** A recovery repeated `cluster upgrade` and `--signed-reads`. One always-on peer was off in the next round. The upgrade applied later, but the second order was refused for good, so reads stayed unsigned. Only `settings show` had that.
- **Cause:** The submission checks an order against the planned settings, and the `Final` against the applied ones. A deferred upgrade is in the first only. The same two orders in one round had this effect without a recovery.
- **Fix:** An order on signed reads stays pending behind a deferred upgrade to version 8. Other orders do not wait, since a stopped peer must not block them.
- **Test:** `test_signed_reads_wait_for_the_deferred_upgrade_that_they_need` in `tests/changes/test_upgrade_orders.py`.
