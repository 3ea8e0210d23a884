# learn-1: A pipeline that transforms in place voted wrong classes

- **Found by:** the learners tester, a model.
- **Symptom:** With `StandardScaler(copy=False)`, 48% of the labels on iris were right instead of 93%.
- **Cause:** The NaN check and `predict` got one array, so the rows were scaled twice. `predict_names` also changed the
  caller's array.
- **Fix:** Each call of the estimator gets its own copy.
- **Cost:** Two copies of the probes per vote.
- **Test:** `test_pipeline_that_transforms_in_place_votes_its_predictions` in `tests/learning/test_estimator_inputs.py`.
