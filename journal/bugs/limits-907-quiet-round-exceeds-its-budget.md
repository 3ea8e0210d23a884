# limits-907: a quiet round exceeds its budget of messages (open)

- **Found by:** simulator seed 7320079, during the work on restores.
- **Symptom:** In an open round without activity, 11 peers send 3,008 messages an hour each; the budget is 3,000. The same schedule passes on `1a01f7e3`. What has added the rest was not traced.
- **Cause:** Over two fifths of the messages are `RunningPhones` and their requests. The proposer asks every gateway each 8 s for as long as the round waits, and each then reports to two candidates.
- **Open:** No fix was tried. The requests should back off like the pings.
- **Test:** `seed_7320079` in `tests/simulation/test_regressions.py` is expected to fail.
