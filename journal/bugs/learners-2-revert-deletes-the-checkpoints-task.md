# learners-2: a revert leaves a checkpoint without its task

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** A learner on B passed C and then B again in one process. Every later command refused the checkpoint, whose task had no file.
- **Cause:** The command had read B from its stored file. The tracker deleted that file at C, but still counted B as present, because it was in memory. So
  nothing stored it again.
- **Fix:** A task that has a stored file when the tracker is created is present only while that file exists, or while the learner has it. Its return then
  downloads it before the checkpoint names it.
- **Cost:** `learn train` fetches such a task a second time.
- **Test:** `test_learners_keep_the_file_of_a_task_that_returns_while_they_are_away` in `tests/changes/test_reverted_tasks.py`.
