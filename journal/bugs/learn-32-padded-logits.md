# learn-32: Padded logits crashed a keyboard

- **Found by:** the learners tester, a model, by reading; shown by the clients tester, a model.
- **Symptom:** A language model with more logits than tokens failed in every round.
- **Cause:** The predictor assumed one column per class.
- **Fix:** `TruncatedModel` drops the other columns and normalizes. Too few columns are an error that names both counts.
- **Cost:** One more pass over each batch.
- **Test:** `test_logits_beyond_the_vocabulary_are_ignored_and_too_few_are_refused` in
  `tests/learning/keyboard/test_networks.py`.
