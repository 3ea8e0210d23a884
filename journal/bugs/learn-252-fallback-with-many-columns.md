# learn-252: no fallback to the private rows with many columns

- **Found by:** the third tester of the clients, a model, on real processes.
- **Symptom:** With 64 columns, 450 probes and 3 private rows, `CalibratedClassifierCV(cv=5)` stopped its learner at each start.
- **Cause:** A private class was only omitted together with every rare class. Here all classes were rare, so no fit was tried.
- **Fix:** The masks with private classes also grow from the rarest class.
- **Test:** `test_private_rows_are_fitted_if_every_class_has_fewer_rows_than_columns`.
