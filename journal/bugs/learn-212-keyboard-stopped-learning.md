# learn-212: a keyboard without held-out text used no further labels, and lost its offsets

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** With a sorted text, a capped log with the newest line first, or deleted last lines, each round printed "kept the better model". The test perplexity stayed at 88, as with no network.
  A deletion after round 5 raised it from 19 to 52.
- **Cause:** The second part of [learn-110](learn-110-new-messages-count-as-voted.md) kept the model without a limit. A fit on no text reset the offsets to 0.
- **Fix:** That part is undone, since the older bug was smaller: it is now [learn-213](learn-213-no-comparison-after-reordering.md). A long text without a held-out part
  takes the new model with the previous offsets. The perplexity is 38 to 43 in the first three cases, and 18.9 after the late deletion.
- **Test:** `test_keyboard_without_held_out_text_uses_new_labels_and_keeps_its_offsets` in `tests/learning/keyboard/test_model_selection.py`. It replaces the test of the undone rule.
