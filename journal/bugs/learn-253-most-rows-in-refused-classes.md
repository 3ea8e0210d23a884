# learn-253: a learner stops if its estimator refuses the classes of most rows

- **Found by:** the developer of [learn-252](learn-252-fallback-with-many-columns.md), a model, in a unit test.
- **Symptom:** With 2 private rows and 2 labels in each of 3 classes, `CalibratedClassifierCV(cv=5)` raises `ValueError`.
- **Cause:** A fit omits only a minority of the rows, and the fallback needs one such fit to succeed.
- **Not fixed:** An unconditional fallback would hide unrelated errors, such as NaN, whenever a private class is rare. No other fix was tried.
- **Test:** `test_learner_continues_if_the_estimator_refuses_the_classes_of_most_rows`, a strict xfail.

## Closed

If no partial fit succeeds, the features are finite, and a private class is rare, the learner fits its private rows and warns. NaN in a probe and errors
without a rare private class still raise. The test passes unchanged.
