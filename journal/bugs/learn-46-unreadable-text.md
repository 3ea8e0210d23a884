# learn-46: An unreadable text displaced both stored models

- **Found by:** the clients tester, a model.
- **Symptom:** After two rounds without the text, the perplexity was 48.7, also after a rollback; the baseline had 40.5.
- **Cause:** Since learn-7 an unreadable text counts as empty. Every perplexity was NaN, so the candidate always won.
- **Fix:** While the text is unreadable, a keyboard logs the labels and keeps its stored models.
- **Cost:** New labels and elected words apply only from the first round with a readable text. A readable text below
  1,000 words, even an empty one, still takes the candidate without a comparison.
- **Test:** `test_unreadable_text_keeps_the_stored_models_and_the_new_labels` in
  `tests/learning/keyboard/test_model_selection.py`.
