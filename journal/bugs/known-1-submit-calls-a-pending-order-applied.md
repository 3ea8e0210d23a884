# known-1: `keys submit` called a pending settings order applied

- **Found by:** the second tester of the operator's tools, a model, by reading. A test on a real server showed it.
- **Symptom:** After `keys list --output`, `keys submit` printed "has applied" for a settings order that no round had judged.
- **Cause:** A decision applies an order on keys at once, but only records one on settings. The command had one message for both.
- **Fix:** It says "has recorded" for a settings order, and names `settings show`.
- **Cost:** None.
- **Test:** `test_submit_does_not_call_a_pending_settings_order_applied` in `tests/operations/test_repeated_orders.py`.
