# learn-13: A keyboard kept a model that was worse than its baseline

- **Found by:** the learners tester, a model.
- **Symptom:** `--model neural` called a model better whose perplexity was above that of "no network" on the same line.
- **Cause:** Reports took the better of two label-free models; selection and prediction knew only one.
- **Fix:** `_assess_baseline` serves all of them.
- **Cost:** One more assessment when the text has changed.
- **Test:** `test_selection_and_prediction_use_the_baseline_that_is_reported` in
  `tests/learning/keyboard/test_model_selection.py`.
