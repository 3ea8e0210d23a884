# phones-10: a new running phone was ready with the counts of the genesis

- **Found by:** the whole suite under load. `test_reverted_join_with_a_revoked_key_has_a_working_remedy` once got a ready status with 3 registered peers instead of 4, and the cause `catching_up`. That run left no log, so the cause is from reading; the new test reproduces such a status.
- **Cause:** Gateways refuse the reads of a phone that is not registered yet, so its request for the status backed off for up to 4 s. The phone became ready meanwhile, waited 2 s for that request, and served its stand-in from the genesis. A first answer that takes over 2 s had the same effect.
- **Fix:** A phone that has become ready begins a new request, and waits up to 10 s for its first status. Later requests wait 2 s, as before.
- **Rejected:** Reporting `catching_up` until a status has arrived. A phone that can vote would then stop its learner whenever its reads fail.
- **Test:** `test_first_ready_status_is_that_of_a_gateway` in `tests/clients/test_running_phone_faults.py`.
