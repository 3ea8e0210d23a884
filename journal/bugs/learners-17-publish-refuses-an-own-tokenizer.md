# learners-17: `task publish` refuses a task with its own tokenizer

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** It failed with an error about the tokenizer. With `--probes`, the order lacked the accuracy probes.
- **Cause:** The command decoded the task as a learner does.
- **Fix:** It reads the settings without a tokenizer.
- **Cost:** With `--probes`, the command also tries to decode the file, and so imports SciPy.
- **Test:** `test_task_with_its_own_tokenizer_is_published_with_its_settings` in `tests/changes/test_task_commands.py`.
