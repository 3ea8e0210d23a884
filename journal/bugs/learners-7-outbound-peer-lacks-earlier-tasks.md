# learners-7: a learner on an outbound-only peer cannot pass two switches

- **Found by:** the tester of task changes and learners, a model.
- **Symptom:** After the tasks A, B and C, `learn train` failed at each start with `unknown_task` for B.
- **Cause:** Only servers keep the files of earlier tasks, and the route answered only from what its peer keeps.
- **Fix:** A request for the file of any past task starts its download. The peer deletes it again after the next order.
- **Cost:** That download, in the pauses of the round.
- **Test:** `test_outbound_only_peer_fetches_the_file_of_an_earlier_task_for_its_client` in `tests/changes/test_task_orders.py`.
