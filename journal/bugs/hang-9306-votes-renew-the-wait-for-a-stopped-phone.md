# hang-9306: other phones' votes renewed the wait for a stopped phone

- **Found by:** reading; then reproduced in the simulator.
- **Symptom:** While a gateway was silent, a round still awaited a phone that had stopped a minute earlier.
- **Cause:** The proposer kept one time for all phones that reports had dropped. A phone that votes is dropped too.
- **Fix:** It keeps one set for each 4 s. A time for each phone would make its checks grow with the fleet.
- **Test:** `test_votes_of_other_phones_do_not_extend_the_wait_for_a_stopped_phone` in `tests/simulation/test_silent_gateways.py`.
