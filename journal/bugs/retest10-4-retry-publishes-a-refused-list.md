# retest10-4: a repeated `settings set` published the server list of a refused order

- **Found by:** the tester of the settings across a recovery, a model, on real processes.
- **Symptom:** `settings set --minimum-label-votes 1 --quorum-percent 100` was killed and repeated. The order was refused, but the phones' list had a minimum of 1.
- **Cause:** The retry signed a second list after the settings order, and the peer checks only the last order of a request.
- **Fix:** The retry reuses the pending list that precedes its order. The peer then checks that order, and a refusal withdraws both.
- **Test:** `test_retry_submits_the_server_list_of_the_interrupted_command` in `tests/operations/test_repeated_orders.py`.
