# api-610: a running phone answered from outdated settings

- **Found by:** reading, in the [review of changes and scale](../decisions/review-of-changes-and-scale.md).
- **Symptoms:** While its requests for a gateway's status failed, a ready phone reported a `minimum_label_votes` that an order had since lowered. A keyboard checks that field, so it would have spelled private words in a round with a lower minimum.
  After the network had returned to its first task, the phone answered 400 to valid rows of a tally of the task in between, and could report that task as the open one.
- **Cause:** The phone repeats the last status of a gateway, and replaces only the fields that it has from certificates. It took "the open task is that of the genesis" for "the task has never changed".
- **Fix:** In a status of another round, the minimum is at most that of the phone's server list, which precedes every lower minimum. Any result with a `next_task` shows that rounds can have other tasks.
  A phone that is catching up leaves the check of the rows to the gateway too.
- **Fixed later:** After a return to the first task, a phone accepted a vote without `task_digest` again, which could have been computed for the task in between. A result does not say whether a task has ever differed.
  The [settings that the phone now stores](api-620-old-status-stopped-a-learner.md) do, and they also replace the minimum of the server list.
- **Tests:** `tests/changes/test_running_phone.py`.
