# learn-9: The loop trusted a peer that was catching up

- **Found by:** the learners tester, a model.
- **Symptom:** A waking learner voted in a final round and distilled in two calls. Learners gave up after 1 hour in a
  fleet whose phones joined after their start.
- **Cause:** `last_final_round` was read from any status, and the default timeout from the first one.
- **Fix:** The loop waits for a `ready` status, and reads it again after a round's labels, because a paused peer is
  ready but behind. The default timeout follows the status during each wait; a peer that is catching up can only extend
  it.
- **Cost:** One or two more status requests per round.
- **Test:** `test_learner_waits_for_a_ready_status_before_it_votes` and the two after it in
  `tests/learning/test_loop_recovery.py`.
