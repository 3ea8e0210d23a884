# learn-34: `membership install` broke the lock of `learn train`

- **Found by:** the learners tester, a model, by reading; shown by the clients tester, a model.
- **Symptom:** After a renewed certificate was installed, a second learner ran on the peer.
- **Cause:** The lock was on `peer.json`, which that command replaces.
- **Fix:** It is on `peer.key`, which no command replaces.
- **Cost:** None.
- **Test:** `test_second_learner_is_refused_after_the_configuration_is_replaced` in
  `tests/learning/test_train_command.py`.
