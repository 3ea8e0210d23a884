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

## The published figures

They do not share the error. The benchmark's public text fills the 32,000 classes and is 4% `<unknown>`, and its
perplexity counts only words of the vocabulary. Seed 11 again, on every eighth phone (68), labels as a table against the
fine-tuned GRU with its cache: top-1 gains 1.19 points (standard error 0.10), and the perplexity changes by −7.3% (0.5) in
the published measure, −7.7% in the new one and −7.8% in the old one of `learn evaluate`. The benchmark trains once and tests
on a separate file, so learn-14 does not reach it, and its control does not depend on the selection of learn-13. The run of
100 real learners, which does use the selection, was not repeated; it reports only top-1 on separate files.
