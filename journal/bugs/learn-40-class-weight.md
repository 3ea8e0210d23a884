# learn-40: `class_weight` was applied to another class

- **Found by:** the clients tester, a model.
- **Symptom:** With the classes 1, 2 and 3, the weight of class 1 went to class 2, which took most labels.
- **Cause:** The clone is fitted to class indices, and its parameters kept the names.
- **Fix:** `class_weight`, `constant` and `outlier_label` are translated, also in pipelines and in the candidates of a
  search. Integers that are not all names stay indices, which programs with string names had to use.
- **Cost:** A program that gave indices which are all names too now means the names. Classes in other parameters, such
  as a scorer's `pos_label`, are still indices.
- **Test:** `test_class_weight_applies_to_the_class_that_it_names` in `tests/learning/test_estimator_inputs.py`.
