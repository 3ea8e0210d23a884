# learn-37: A learner without rows lost its model at a restart

- **Found by:** the clients tester, a model.
- **Symptom:** After a round with no label, the resumed learner raised `NotFittedError`.
- **Cause:** With nothing to fit, the model stayed but its state became empty.
- **Fix:** The state changes only with a fit.
- **Cost:** None.
- **Test:** `test_learner_without_rows_keeps_its_labels_through_a_round_without_any` in
  `tests/learning/test_estimator_inputs.py`.
