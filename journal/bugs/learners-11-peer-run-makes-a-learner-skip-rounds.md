# learners-11: `learn visit` skips the rounds that another program has passed

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** After one `peer run` on a phone that had slept, its model lacked the labels of those rounds, without any message.
- **Cause:** A running phone fetches only the newest result. The learner took each gap in the archive for lost labels.
- **Fix:** A visit asks its store for the last learned round, and fetches what the archive lacks from there on, within `--backlog`. Lost labels get a warning.
- **Same mistake elsewhere:** `tallynet visit` archives labels, but downloads no task, so the learner skipped the rounds of a task that had come and gone. The
  same step fetches those.
- **Cost:** An ordinary visit reads two more archived rounds, and sends no more requests.
- **Test:** `test_phone_learns_the_rounds_that_another_program_has_passed` in `tests/changes/test_reverted_tasks.py`.
