# learn-110: after deletions, new messages can count as voted, so that no model is compared

- **Found by:** the second reader of the changed tests, a model. It was not shown on real processes.
- **Symptom:** A window of 1,000 messages with repeated phrases slides by 250, and no message moves. At 2 of 21 votes, nothing is held out.
  `learn_rounds` then takes the new model even if it is worse, until its next comparison.
- **Cause:** The fix of [learn-100](learn-100-moved-voted-text-is-held-out.md) allows about one false match in 100 messages. One near the end
  marks all text before it as voted.
- **Fix:** None was tried. A higher `MIN_LIKELIHOOD_RATIO` alone would hold out more moved messages. Dropping single matches from the held-out
  text might solve both, but collisions would drop up to 63% of it.
- **Test:** `test_sliding_window_has_held_out_text_at_every_vote` in `tests/learning/keyboard/test_model_selection.py`, which is expected to fail.
