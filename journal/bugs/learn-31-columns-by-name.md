# learn-31: A pipeline that selects columns by name was refused

- **Found by:** the learners tester, a model.
- **Symptom:** A `ColumnTransformer` with names raised, although the features were a DataFrame.
- **Cause:** The estimator always got arrays.
- **Fix:** An estimator that refuses an array gets DataFrames, with the private rows' dtypes. Always passing DataFrames
  would break pipelines that index by position.
- **Cost:** One failed fit.
- **Test:** `test_pipeline_selects_columns_by_name_dtype_or_position` in `tests/learning/test_estimator_inputs.py`.
