# learn-3: A round was skipped if the rollback failed too

- **Found by:** the learners tester, a model.
- **Symptom:** Under a memory limit both the fit and the rollback's fit failed. `completed_round` advanced, and the
  round was never distilled.
- **Cause:** `_learn_rounds` assigned the new header in `finally`.
- **Fix:** The header changes only with a save or a load. The loop remembers the digest of the checkpoint that the
  learner holds, and forgets it during an update, so the next call loads the checkpoint before anything else. The caller
  gets the first exception.
- **Cost:** The checkpoint is hashed before and after each round.
- **Test:** `test_round_is_distilled_once_after_a_failed_rollback` in `tests/learning/test_loop_recovery.py`.
