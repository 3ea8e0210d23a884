# phones-11: three leads of the last tester of the clients

That tester, a model, suspected them by reading. A developer, a model, reproduced each with the mock gateways or a peer in memory.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A Python or Java phone did not vote while the check of an old receipt got a 503. | Its `Retry-After` also forbids the vote at that server, and the phone repeated the check at each other one. | After a failed check, the visit makes no other. The next visit repeats it. | `test_failed_check_of_a_receipt_does_not_keep_the_phone_from_voting` in `tests/clients/test_stored_state.py` |
| After each failure, `learn visit` requested the certificates of all earlier tasks again. With enough tasks, the limit on reads of old rounds would fail every try. | Only one pass over the steps remembered them. | The visit remembers them. | The last one of `tests/clients/test_task_downloads.py` |
| A training loop abstained on the probes of a bridge after another program had switched its checkpoint to that task. | It selected the bridge only at its own switches. | It also does so when the loaded checkpoint has another task. | The last one of `tests/learning/test_announced_task.py` |
