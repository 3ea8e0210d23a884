# vote-701: a lost answer to a presence request leaves a running phone out

- **Found by:** `test_reset_that_only_the_leader_sees_excludes_no_voter[intermittent]` in `tests/simulation/test_running_voters.py`, which had passed by the order of two simultaneous events.
- **Symptom:** The round ended without a running phone, 10 s after a reset that only its gateway saw.
- **Cause:** The phone awaited the held answer for 6 + 4 s, and the gateway's lease lasts 6 + 4 s from the same request. So the lease ended just as the phone turned to the next gateway, 0.1 s too late.
- **Fix:** While a round waits for it, the phone gives up after 6 + 2 s. A longer lease would delay every round in which a phone vanishes.
- **Second fix:** That left a phone 2 s to reach the next gateway, too little for the handshakes on a slow link. From cluster version 8, the gateway holds the request for 4 s, so the phone gives up after 6 s and has 4 s. The lease is unchanged. A phone of 0.3.0 still gives up after 8 s.
- **Cost:** Half as many presence requests again, while a round waits for the phone.
- **Test:** `tests/simulation/test_closing.py::test_phone_has_time_to_reach_another_gateway_after_a_lost_answer`.
