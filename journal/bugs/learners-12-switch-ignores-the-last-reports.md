# learners-12: a switch comes a round late

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** All voters reported their readiness with votes that came together, and the round's `Final` said that one of three was ready.
- **Cause:** Polls become rare in a long round, and the proposal used the last one.
- **Fix:** While a task is delayed, a `Final` waits for a complete poll that began after its cells closed, as it does for an upgrade.
- **Cost:** Such a round has one more poll, beside its tally. A silent peer can delay it. A round without an announced task has none.
- **Test:** `test_round_switches_if_its_last_votes_report_the_readiness` in `tests/changes/test_task_orders.py`.
