# learn-57: `learn train` did not restart while its text was deleted

- **Found by:** the clients tester, a model, by reading.
- **Symptom:** A running learner abstained without its text. After a restart it exited with a usage error, and the round
  lacked its vote.
- **Cause:** The option and the first read of `TextWatcher` both required the file.
- **Fix:** Once the checkpoint exists, an unreadable text counts as empty from the start, with the same warning.
- **Cost:** A mistyped `--text` is an error only while there is no checkpoint; later it is a warning in every round.
- **Test:** `test_training_resumes_while_its_text_is_deleted` in `tests/learning/test_train_command.py`.
