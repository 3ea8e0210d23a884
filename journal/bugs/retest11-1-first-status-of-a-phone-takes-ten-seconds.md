# retest11-1: `cluster status` called a ready phone unresponsive

- **Found by:** a tester of the fix of phones-10, a model, on real processes in 2 of 2 runs. That fix caused it.
- **Symptom:** A running phone was ready, and lost its gateways before its first status request. That request took 10 s, and `cluster status` waits 5 s.
- **Cause:** The first status waited for the whole search of a gateway.
- **Fix:** It waits 4 s. A phone whose gateway takes longer then serves the counts of the genesis, as it did after 2 s before phones-10.
- **Test:** `test_first_status_does_not_wait_for_the_whole_search_of_a_gateway` in `tests/clients/test_running_phone_faults.py`.
