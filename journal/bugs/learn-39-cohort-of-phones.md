# learn-39: The loop gave up while a round waited for a cohort of phones

- **Found by:** the clients tester, a model.
- **Symptom:** With a cohort minimum, learners exited after 1 hour while the cohort's phones slept.
- **Cause:** The long timeout applied only if the always-on peers were too few for the target.
- **Fix:** It applies while any intermittent peer is registered.
- **Cost:** A learner in such a network reports a stall later.
- **Test:** `test_default_timeout_outlasts_a_round_of_hours` in `tests/learning/test_training_loop.py`.
