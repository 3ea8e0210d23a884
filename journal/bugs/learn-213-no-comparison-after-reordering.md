# learn-213: a keyboard whose text ends with voted messages neither compares models nor fits offsets

- **Found by:** the second reader of the changed tests and the second tester of the clients, both models.
- **Symptom:** After a reordering, it takes a model with perplexity 7.3, although the baseline has 6.4. With a capped log, the offsets of round 1 give 42 in round 6, against 20 in 0.2.0.
- **Cause:** Only what follows the last voted message is held out.
- **Failed attempts:** Keeping the current model stopped all learning ([learn-212](learn-212-keyboard-stopped-learning.md)). Holding out the voted end, as 0.2.0 did,
  passes the test below, but judges the labels on the phone's own votes, and fails the tests of learn-53 and learn-100.
- **Not tried:** Holding out unvoted messages at any position. `VotedText` records a prefix of the text, so that needs a redesign, and it does not help without new messages.
- **Test:** `test_keyboard_rejects_worse_labels_after_a_reordering` in `tests/learning/keyboard/test_model_selection.py` is expected to fail.

## Closed

Messages are now held out by a keyed hash, and the alignment code is deleted: [learning-held-out.md](../decisions/learning-held-out.md).
A reordered text keeps its held-out messages, so the test passes unchanged.
