# retest-4: a proposer without a report did not await a cut-off gateway's phone

- **Found by:** the tester of the fix of [votes-32](votes-32-isolated-gateway-grants-leases.md), a model, on real processes.
- **Symptom:** A phone's gateway was cut off with another server. The proposer restarted, or was that gateway. The round closed without the phone's timely vote.
- **Cause:** The 90 s began when the proposer had last heard the gateway, which a new process never has. And only a gateway with a report extended the straggler timeout.
- **Fix:** They begin with the suspicion or, for a gateway that was never heard, when this peer begins to propose. An awaited silent gateway extends the timeout by up to 30 s.
- **Cost:** For 90 s after a gateway has fallen silent, a round that lacks a phone's vote and that gateway's report can take the straggler timeout and 30 s more.
- **Test:** `test_proposer_without_a_report_waits_for_the_phone_of_a_silent_gateway` in `tests/simulation/test_silent_gateways.py`; 3 of its 12 cases failed before. Both variants of the tester's script pass.
