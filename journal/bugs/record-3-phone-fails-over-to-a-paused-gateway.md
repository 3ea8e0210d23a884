# record-3: a running phone lost its vote while it tried a paused gateway

- **Found by:** the checker of recorded histories, a model, on real processes.
- **Symptom:** A phone's gateway was killed after the quorum, and the phone turned to one that had long been paused. The round closed after 15 s, and a timely vote got `round_closed`. In a variant, a healthy gateway's 503 sent the phone to two paused ones.
- **Cause:** A handshake with a paused gateway takes a phone 15 s. The proposer awaited the phones of an ended gateway for 14 s, and those of a healthy one for their lease of 10 s.
- **Fix:** It awaits both for 15 s more for each listed gateway that is silent, or was in the last 10 s. A shorter handshake timeout was rejected: it fails on slow links, and helps no phone of 0.3.0.
- **Cost:** While a gateway is silent, a running phone that stops delays the round by 15 s more for each such gateway, at most until 30 s after the straggler timeout.
- **Test:** `test_round_waits_for_a_phone_that_turns_to_gateways_which_have_long_been_paused` in `tests/simulation/test_silent_gateways.py`. The tester's script passes.
