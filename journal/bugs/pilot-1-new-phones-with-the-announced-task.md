# pilot-1: new phones that ship the announced task stop the rounds

- **Found by:** the tester who ran a keyboard pilot from the manual, a model.
- **Symptom:** They registered, and raised the quorum of a round in which they could not vote. The switch to their task needed that round.
- **Cause:** A visit began with the ticket, and the network's first task has no file to download.
- **Fix:** In both languages, a visit gets the results and the open task first, and sends the ticket only if the application has that task. A running phone
  still enrolls first: its application is another process. [the decision](../decisions/tasks-on-phones.md) has the alternatives.
- **Cost:** A new phone enrolls only after it has caught up. `tallynet visit` needs `--task-digest` to enroll in a network that has changed its task.
- **Changed tests:** Four tests of `tests/clients/test_visits.py` took the enrollment for the first request. They now make the same assertions on the request
  for the state.
- **Test:** `test_phone_does_not_enroll_before_the_round_has_its_task` in `tests/clients/test_enrollment_order.py`.
