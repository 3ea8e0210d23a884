# learn-211: a `SklearnLearner` omitted its private rows, and voted other classes near them

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** A learner with 15 rows of one class turned 10 correct labels into wrong ones. Another, with one private row of a class, raised in each round once its estimator stratified.
- **Cause:** [learn-172](learn-172-rare-label-stops-estimator.md) let a fit omit a sole private class, whose rows still counted as evidence. It had no remedy for other private classes.
- **Fix:** If only a fit without a private class succeeds, the learner fits its private rows alone, and logs a warning. Both cases now vote in each round.
- **Cost:** Such an estimator uses no labels until a round has enough of that class.
- **Test:** `test_rare_private_class_is_never_omitted` in `tests/learning/test_rare_labels.py`.
