# learners-15: a vote for one task is counted under another

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** A training loop refused another network's checkpoint. With a new checkpoint, the same keyboard then voted on the refused one's task, under the
  digest of the network's.
- **Causes:** The learner got the checkpoint's task before the checks. And a new tracker assumed that its learner had the task that it was given.
- **Fix:** The tracker reads and checks a checkpoint without changing the learner, and restores the task with the state if the learner refuses that. Each new
  loop or visiting learner calls `change_task` with its own task.
- **Cost:** One more call of `change_task`, with the present task, which the interface has always allowed.
- **Tests:** The first three of `tests/learning/keyboard/test_task_checks.py`.
