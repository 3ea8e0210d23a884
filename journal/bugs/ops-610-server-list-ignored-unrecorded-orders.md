# ops-610: a server list could promise a minimum that an earlier order lowers

- **Found by:** reading, in the [review of changes and scale](../decisions/review-of-changes-and-scale.md).
- **Cause:** `gateway publish` took the minimum of votes and the quorum from the orders that decisions had recorded. After a `settings set` that had timed out, it signed a list with the old values, behind that order.
  If both were recorded together, the list made the `Final` refuse the order. If the list was recorded only after the order had applied, phones were promised a minimum that the network did not have.
  The test shows the wrong list; those two consequences follow from `order_checks.py`, and were not run.
- **Fix:** The list also holds under the unrecorded orders of the operator's ledger.
- **Test:** `test_server_list_holds_under_the_orders_that_no_decision_has_recorded`.
