# learn-15: Labels for unknown words inflated the reported gain

- **Found by:** the learners tester, a model.
- **Symptom:** On independent words, `learn evaluate` reported a 40% lower perplexity and no better top-1.
- **Cause:** A public text that fits the vocabulary has no `<unknown>`, so the baseline gave new words almost no
  probability. Any such label repaired that, though the event is never suggested.
- **Fix:** Selection, `evaluate` and `export` use the perplexity of the known words, given that the next word is known.
  Only leaving out the new words would penalize a model for the mass that it rightly gives them. Suggestions are
  computed as before.
- **Cost:** Printed perplexities are not comparable with those of earlier releases.
- **Test:** `test_labels_for_unknown_words_are_no_gain` in `tests/learning/keyboard/test_model_selection.py`.
