# limits-907: a quiet round exceeded its budget of messages

- **Found by:** simulator seed 7320079, during the work on restores.
- **Symptom:** In an open round without activity, 11 peers sent 3,008 messages an hour each; the budget is 3,000.
- **Cause:** The proposer asked every gateway for `RunningPhones` each 8 s for as long as the round waited, and each answer went to two candidates.
- **Fix:** Once a gateway has reported, the requests back off like the pings, to one in 30 s. The request only keeps the proposer among the recipients: the gateway sends
  each change unasked, and repeats a set that is not empty. So it now keeps a requester for 68 s instead of 20 s, which outlasts one lost request.
- **Not changed:** A set that is not empty is still repeated each 4 s, because the leases of its phones rest on that interval.
- **Cost:** A former proposer gets reports for 48 s longer.
- **Tests:** `test_requests_for_running_phones_back_off_in_a_long_wait` in `tests/simulation/test_quiet_rounds.py` counted 60 requests in 120 s, and now allows 20. The seed is an ordinary stored run.
