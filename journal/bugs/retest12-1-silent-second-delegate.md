# retest12-1: a paused second delegate cost a phone its round

- **Found by:** a tester of the fix of [retest9-1](retest9-1-delegate-of-a-phone-misses-holders.md), a model, on real processes in 3 of 3 runs. That fix caused it.
- **Symptom:** Two holders paused, so a late vote took over 6 s. The phone, its gateway, its leader and its delegate were healthy, but it got `round_closed`.
- **Cause:** The gateway named a second delegate that it had never heard. The leader suspected that one, and so closed the cell without the vote.
- **Fix:** The gateway pings the second delegate, and names it only once it has heard it after the vote became overdue.
- **Rejected:** The leader could ignore a suspected second delegate. That misses one that has paused just before, which the tester also showed.
- **Cost:** The second delegate begins up to about 2 s later (by reading).
- **Test:** `test_gateway_names_no_second_delegate_that_is_silent` in `tests/gateway/test_phone_delegates.py`. Both variants of the tester's script and that of retest9-1 pass, in one run each.
