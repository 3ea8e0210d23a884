# learn-110: after deletions, new messages counted as voted, so that no model was compared

- **Found by:** the second reader of the changed tests, a model. It was not shown on real processes.
- **Symptom:** A window of 1,000 messages with repeated phrases slid by 250, and no message moved. At 2 of 21 votes, nothing was held out.
  `learn_rounds` then took the new model even if it was worse.
- **Cause:** The fix of [learn-100](learn-100-moved-voted-text-is-held-out.md) allowed about one false match in 100 messages. One near the end
  marked all text before it as voted.
- **Fix:** That needs a likelihood ratio of 10,000 in place of 100. A weaker match removes only its own message from the held-out text, unless the training
  text has that checksum too. This also recognizes a single moved message after many deletions.
  A text of 1,000 words or more that still has no held-out part, as after a reordering, kept its current model; [learn-212](learn-212-keyboard-stopped-learning.md) undid that.
- **Result:** In 420 votes on such windows, half of them with repeated phrases, 9 had no held-out text before, and none has now. On average 96% of the
  newest tenth is held out, and 90% was before.
- **Cost:** Collisions remove about 1.5% of the held-out messages for each 1,000 deleted ones, and 63% at the limit of 65,536 (calculated).
  A deleted phrase that is typed again is not held out either.
- **Tests:** `test_sliding_window_has_held_out_text_at_every_vote` in `tests/learning/keyboard/test_model_selection.py`, and the two after it.
  The former expected failure of learn-100 required an empty held-out text. It now requires exactly the moved message's 10 words fewer.

## Closed

Messages are now held out by a keyed hash, and the alignment code is deleted: [learning-held-out.md](../decisions/learning-held-out.md).
The tests are `test_edit_changes_no_assignment` and `test_sliding_window_holds_out_a_tenth_at_every_vote` in `tests/learning/keyboard/test_held_out.py`.
