# learn-10: Reordered columns were misread

- **Found by:** the learners tester, a model; the case of labels that are no strings by the clients tester, a model.
- **Symptom:** A learner without a private DataFrame was right on 33% of a DataFrame with sorted columns. One integer
  among the column labels had the same effect.
- **Cause:** Only the private rows' names were compared, and only if all were strings.
- **Fix:** The learner takes the task's names, and every method that takes rows compares them. Any labels but the
  default positions count as names.
- **Cost:** None.
- **Test:** `test_reordered_columns_are_refused_however_the_private_rows_are_given` in
  `tests/learning/test_estimator_inputs.py`.
