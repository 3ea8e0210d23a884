# learners-13: a sleeping phone skips the rounds of a returning task

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** A phone slept through B, C, B and D, and exited with 0 without any label of the second period of B.
- **Cause:** It downloads all tasks first, and learns afterwards. Each checkpoint deleted the files that were older than its task's, so C deleted B.
- **Fix:** Files are deleted only at the vote, when no archived round is left to learn.
- **Cost:** A phone keeps the tasks of its backlog until its next vote.
- **Test:** `test_sleeping_phone_learns_both_periods_of_a_returning_task` in `tests/changes/test_reverted_tasks.py`.
