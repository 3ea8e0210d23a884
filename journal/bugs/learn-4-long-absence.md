# learn-4: A learner lost labels after more than 200 missed rounds

- **Found by:** the learners tester, a model.
- **Symptom:** After 201 missed rounds, a `FeatureLearner` had 10 of 1,000 labels.
- **Cause:** The loop made one call per 200 rounds to bound its memory, and each call replaces a `FeatureLearner`'s
  labels.
- **Fix:** The loop fetches the rounds as the learner iterates, and the learners fold them in batches. There is one
  distillation, and memory stays bounded. The loop's cache of two rounds' labels is gone.
- **Cost:** A catch-up that is interrupted starts again from the checkpoint. A round makes a few more local requests.
- **Test:** `test_learner_that_missed_hundreds_of_rounds_distills_them_in_one_call` in
  `tests/learning/test_loop_recovery.py`.
