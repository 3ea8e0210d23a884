# learners-10: one round with a minimum of 1 stops a Java keyboard for good

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** Every later visit threw "exponents is null", also after the minimum was 3 again.
- **Cause:** `learnRound` refused labels without exponents, and each visit begins with the undelivered labels. The refusal protected nothing: those labels are
  public by then, and the vote has its own check.
- **Fix:** It uses exponents of 0, as Python does. `KeyboardVectors` no longer expects the refusal. The order that led to it is now
  [refused](learners-6-lower-minimum-stops-the-phones.md), but chains of 0.3.0 can have such a round.
- **Cost:** None.
- **Test:** `test_java_keyboard_learns_a_round_without_count_exponents` in `tests/changes/test_reverted_tasks.py`.
