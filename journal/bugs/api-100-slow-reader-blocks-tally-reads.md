# api-100: one slow reader of a large tally blocked all other tally reads beyond their timeout

- **Found by:** two testers of the clients, both models: one by reading, the other on real processes.
- **Symptom:** While one client read 76 MB at 600 kB/s, a read of one row got no answer in 60 s.
- **Cause:** The wait for capacity, which an earlier fix had added, had no deadline, and held the encoder's lock.
- **Fix:** A small body needs neither. A large one waits for its `timeout`, but at least 30 s, and then gets 503 `unavailable`.
- **Failed:** The first fix did not limit the wait for the lock, as its tester, a model, showed.
- **Test:** `tests/runtime/test_tally_backpressure.py`. `test_only_equal_tally_requests_share_a_body` now has a large tally, since small bodies are not shared.
