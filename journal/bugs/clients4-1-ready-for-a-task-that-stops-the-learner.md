# clients4-1, clients4-4 and phones-7: readiness depended only on a task's digest

- **Found by:** the last tester of the clients, a model, on real processes (clients4-1 and clients4-4). A reviewer, a model, suspected phones-7, and a developer, a model, reproduced it with real servers.
- **Symptom of clients4-1:** An order for a task in the learner's own format omitted `--averaged-probes`. The training loops reported readiness, and all exited after the switch. No round ended, so no corrected order could apply.
- **Symptom of phones-7:** Java keyboards and `learn visit` reported readiness for an order with too few probes, or for a task whose minimum of votes exceeds the network's. The `task publish` of 0.3.0 can order both.
- **Cause:** Readiness needed only the file. The sizes and the minimum were checked after the switch.
- **Fix:** Each learner makes the check of the open round on the announced task too, and logs a failure. For phones, that is `is_ready_for_task`, whose default is true. `has_task` could not serve: a false result makes a visit fetch the file again, and it does not get the minimum.
- **clients4-4:** A running loop remembered an unusable file by its digest, so it ignored a second order that named the same file with the right task digest. The key now has both.
- **Cost:** A learner decodes the announced task once more. A phone takes the minimum from its server list, so one that understates it delays the switch until `gateway publish`; those phones would not vote after it either.
- **Tests:** The first two of `tests/learning/test_announced_task.py`, and `test_phones_are_not_ready_for_a_task_on_which_they_cannot_vote` in `tests/changes/test_learner_repairs.py`. One case of the latter first passed without the fix, because the servers were still fetching the file.
