# retest-33: a gateway that the proposer had never heard delayed every round

- **Found by:** the tester of the phones' fixes, a model, on real processes. The fix of retest-4 had caused it, and no release has it.
- **Symptom:** One link between the proposer and a gateway dropped packets since before their start. With any phone that had not voted, each round took the straggler timeout and 30 s more: 37 s, against 1.2 s with 0.3.0.
- **Cause:** The wait for a silent gateway ends 90 s after its disconnection. One that was never heard has none, so the wait began again at each height.
- **Fix:** It begins when this process first suspected that gateway.
- **Cost:** With that link down, the finder's rounds take 10 s, since each height still waits briefly for that gateway's report.
- **Test:** `test_gateway_that_the_proposer_has_never_heard_delays_no_later_round` in `tests/simulation/test_silent_gateways.py`.
