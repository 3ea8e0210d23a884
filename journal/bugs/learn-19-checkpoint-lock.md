# learn-19: A link or a library loop bypassed the checkpoint's lock

- **Found by:** the tester of leads, a model.
- **Symptom:** `learn rollback` reported success, and the running learner overwrote it.
- **Cause:** The lock was named after the path as given, and only the commands took it.
- **Fix:** The lock is beside the resolved file, and `TrainingLoop` takes it in each call. A lock for the loop's
  lifetime would refuse programs that create a second loop, so the loop instead loads a checkpoint that changed between
  calls.
- **Cost:** A library loop leaves `.NAME.lock` beside its checkpoint.
- **Test:** `test_second_loop_on_a_checkpoint_is_refused_while_a_round_runs` and the one after it in
  `tests/learning/test_loop_recovery.py`.
