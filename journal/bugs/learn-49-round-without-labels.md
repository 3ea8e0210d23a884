# learn-49: A round without labels made a `FeatureLearner` forget its labels

- **Found by:** a model, as a lead about lost rounds; a unit test confirmed it.
- **Symptom:** After such a round, a learner with private rows predicted from those rows alone.
- **Cause:** It fits the private rows and the latest labels from scratch. learn-37 covered only learners without rows.
- **Fix:** Such a round changes neither the model nor the state. `TorchLearner` is incremental, and still trains.
- **Cost:** A user's own incremental subclass gets no `fit_model` call in such a round.
- **Test:** `test_learner_with_rows_keeps_its_labels_through_a_round_without_any` in
  `tests/learning/test_estimator_inputs.py`.
