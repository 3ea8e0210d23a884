# learn-172: one final label of a rare class stopped a `SklearnLearner` for good

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** `HistGradientBoostingClassifier` and `QuadraticDiscriminantAnalysis` raised in `distill_labels`, also after each restart.
- **Cause:** A stratified split and a covariance need several rows of each class.
- **Fix:** After a `ValueError`, the fit is repeated without the rarest classes, with a doubling row count, and logs a warning. A class is rare with at most 20 rows,
  or as many as there are columns. Classes that the estimator has fitted in the constructor stay, and so does the majority of the rows. If no fit succeeds, the first error is raised.
- **Rejected:** Repeating the rare rows, which leaves a covariance singular, and puts one row on both sides of a split.
- **Cost:** That estimator predicts no omitted class until a round has more labels of it.
- **Test:** `tests/learning/test_rare_labels.py`.
