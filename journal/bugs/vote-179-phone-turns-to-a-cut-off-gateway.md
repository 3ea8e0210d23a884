# vote-179: a round closed while a running phone waited at a cut-off gateway

- **Found by:** reading; then reproduced in the simulator, in 2 of 18 choices of the servers.
- **Symptom:** A phone's gateway exited. The phone turned to one that had just been cut off with another server, and got leases there. The round was final 44 s later, without it.
- **Cause:** The cut-off gateway's last report was empty, so the proposer gave the phone only the 15 s of a handshake for each silent gateway. Such a gateway can grant leases for a minute.
- **Fix:** A phone that has left its gateway is also awaited until 90 s after the proposer began to suspect a gateway, if that was before the end of the phone's search. An unreported gateway already had that wait.
- **Cost:** In the first 90 s of a gateway's silence, a phone that stops delays the round until their end, or until 30 s after the straggler timeout.
- **Test:** `test_round_waits_for_a_phone_that_turns_to_a_gateway_which_has_just_been_cut_off` in `tests/simulation/test_silent_gateways.py`.
