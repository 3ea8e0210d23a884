# learn-48: An older model of a format-1 checkpoint is judged without its merges

- **Found by:** the clients tester, a model.
- **Symptom:** The same weights have a perplexity of 39.2, and of 41.4 after a rollback to them.
- **Cause:** Format 1 stores neither a model's training text nor the merges of an older model. The model is therefore
  trained again before an assessment (learn-14), without merges. `predict` used the stored weights.
- **Fix:** `predict` uses the model that is judged (learn-58), so the reported figures are true of it. Two options that
  keep the merges were rejected by reading, not by trial. Judging the stored weights brings back learn-14, since they
  may have learned the held-out text. Using the newest merges brings back learn-12.
- **Cost:** Such a model now also predicts without its merges, until a round has a better one.
- **Test:** `test_older_model_of_format_1_is_judged_as_it_predicts` in `tests/learning/keyboard/test_model_selection.py`.
  It replaces an expected failure that required the stored weights to be judged.
