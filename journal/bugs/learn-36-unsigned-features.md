# learn-36: The example elected wrong labels from unsigned features

- **Found by:** the clients tester, a model.
- **Symptom:** With uint8 digits, 39% of the labels were right instead of 98%.
- **Cause:** `examples/own_model.py` subtracted rows in their own dtype.
- **Fix:** The example converts its rows to floats. `FeatureLearner` keeps the dtype, which embeddings need.
- **Cost:** None.
- **Test:** `test_example_measures_distances_between_unsigned_features` in `tests/learning/test_estimator_inputs.py`.
