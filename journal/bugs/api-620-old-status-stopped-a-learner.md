# api-620: a running phone's old status stopped its learner after a change

- **Found by:** seed 8126 of the [independent check of changes](../decisions/independent-check-of-changes.md). A `ready` phone reported the new `task_digest` with the previous task's `averaged_probe_count`, and a `minimum_label_votes` of 1 in a round with 2.
- **Cause:** The phone has the task from a certificate, and those two fields from a gateway's status. If none of its round arrives within 2 s, it serves the last one.
  `TrainingLoop` compared its task with that mixture, and ended with "the peer's network has another task", or with the error for a minimum that is too low.
- **Fix:** Once the network has an order, the loop compares its task with the open round's answer of `/v1/settings`, which it was already fetching.
- **Not changed:** The status itself; the manual now says so. A new process without any gateway's status knows of no order unless the task has changed. Its learner can still stop, if only an order has raised the minimum to that of its task.
- **Test:** `test_old_status_of_a_running_phone_does_not_stop_its_learner`. It alters the status of a real server.
