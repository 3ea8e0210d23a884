# learn-251: an evaluation showed a gain without labels

- **Found by:** the third tester of the clients, a model, on real processes.
- **Symptom:** After the end of the text was deleted, `learn evaluate --test` showed perplexities of 32.9 without the network and 23.2 with it, although no round had a label.
- **Cause:** Since [learn-212](learn-212-keyboard-stopped-learning.md), a model keeps its offsets without held-out text, but those of the baseline were reset to 0.
- **Fix:** Without held-out text, the baseline is measured with the model's offsets. Both rows show 23.2.
- **Cost:** Those offsets were fitted to the model, so a baseline with its own fit could be better ([learn-254](learn-254-baseline-with-the-model-offsets.md)).
- **Test:** `test_comparison_without_held_out_text_shows_no_gain_without_labels`.
