# learn-58: After an edit, `evaluate` judged other weights than `predict` used

- **Found by:** the clients tester, a model, by reading.
- **Symptom:** After a deletion in the training text, `learn evaluate` reported on a model that was trained again
  (learn-14). `learn predict` and `evaluate --test` used the stored weights, which had learned the deleted text.
- **Cause:** Only the assessment called `_remove_held_out_text`.
- **Fix:** All three use its result, which is cached until the text or the model changes. It does not replace the stored
  model: one trained on a text that is missing for a moment would pass for a model of any later text.
- **Cost:** After such an edit, each `learn predict` fine-tunes once, until the next round stores a model.
- **Test:** `test_prediction_after_an_edit_uses_the_model_that_is_judged` in
  `tests/learning/keyboard/test_model_selection.py`.
