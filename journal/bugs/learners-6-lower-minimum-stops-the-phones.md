# learners-6: a lower minimum of votes stops the phones for good

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** After an order for 2 votes, where the task needs 3, keyboards refused the open round. The order needed that round, and so did any order to undo
  it.
- **Cause:** The server list has the lower minimum before the order applies, since it must never promise too much. The servers did not know what the task needs.
- **Fix:** The settings have `task_minimum_label_votes`: `learn build` prints it for `cluster init`, and from version 8 on a task's order has it. A peer refuses
  a lower minimum, against the open task and every pending one, and so does the proposer. The command then withdraws the list too. A task is refused if a
  pending order leaves too low a minimum for it.
- **Networks of earlier releases:** Their task has no such value. If it has accuracy probes, it is a keyboard's, and is taken to need the lowest minimum that
  its rounds have had. Publishing it again records the exact value. An old task with under 101 classes, or of format 2, has no protection until then.
- **Same mistake elsewhere:** `task publish --probes` could order a keyboard's file with other sizes, or without its minimum. Learners were ready all the same,
  and failed after the switch. The command now takes those values from such a file, and refuses an option that contradicts it.
- **Cost:** One more setting. Acceptors do not check the rule, because a proposer of 0.3.0 may break it. See [the decision](../decisions/tasks-on-phones.md).
- **Tests:** The first four of `tests/changes/test_stopping_orders.py`.
