# learn-8: Elected words did not reach phones that kept an earlier model

- **Found by:** the learners tester, a model.
- **Symptom:** A phone's checkpoint had the elected word, and `--prefix` did not complete it.
- **Cause:** The words were cut at the round of the kept model, and the perplexity by which it is chosen does not depend
  on them.
- **Fix:** A model has its own `spelling_round`, which each round advances for the kept model. Giving every model all
  words would have leaked them into the baseline and through a rollback.
- **Cost:** None.
- **Test:** `test_phone_that_rejects_the_labels_suggests_the_elected_words` in
  `tests/learning/keyboard/test_model_selection.py`.
