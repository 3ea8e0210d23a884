# learn-254: without held-out text, an evaluation can overstate the gain of labels

- **Found by:** the third tester of the clients, a model, on real processes.
- **Symptom:** After the end of the text was deleted, the "no network" perplexity was 75, against 19 with labels. With held-out text, similar runs had 54 to 66.
- **Cause:** The baseline's offsets are not stored, and there is no text to fit them to.
- **Same cause:** With `--model neural`, the better of two baselines cannot be selected. Another tester saw a gain of 6% without any label.
- **Attempt:** [learn-251](learn-251-baseline-without-offsets.md) uses the model's offsets, which lowered it from 88. Storing the baseline's would change the checkpoint, and was not tried.
- **Test:** `test_baseline_is_independent_of_the_labels_after_a_reordering`, a strict xfail.

## Closed

Messages are now held out by a keyed hash, and the alignment code is deleted: [learning-held-out.md](../decisions/learning-held-out.md).
The test passes unchanged. If a text has become too short to hold any out, both rows now have the offsets 0.
