# learn-38: An exception of `get_state` was no `LearnerError`

- **Found by:** the clients tester, a model.
- **Symptom:** A `KeyError` of `get_state` reached the caller as itself.
- **Cause:** Saving, and `describe_architecture`, were outside the wrapper.
- **Fix:** The state is encoded inside it. The write is outside, so a full disk stays an `OSError`.
- **Cost:** None.
- **Test:** `test_exception_of_get_state_is_a_learner_error` in `tests/learning/test_loop_recovery.py`.
