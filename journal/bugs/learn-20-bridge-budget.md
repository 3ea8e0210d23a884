# learn-20: A bridge vote exceeded its budget

- **Found by:** the tester of leads, a model.
- **Symptom:** The rows added 10% more than `budget_bytes` to the stored vote.
- **Cause:** The learner encoded them alone. The peer encodes them in slices, together with the task's classes.
- **Fix:** The status has the open attempt's `slice_count`, and the learner measures what the rows add to the whole
  vote, with the peer's codec. Guessing the slice count failed: on synthetic votes the size varies by 13 to 40% between
  1 and 96 slices, and not monotonically.
- **Cost:** Fewer rows fit a budget.
- **Test:** `test_bridge_values_fit_their_budget_as_the_peer_encodes_them` in `tests/learning/test_loop_recovery.py`.
