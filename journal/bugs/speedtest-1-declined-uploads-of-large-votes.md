# speedtest-1: servers with overstated uplinks lost votes to declined uploads

- **Found by:** the tester of the speed work, a model, on real processes. It is a regression of `f2824d5f`, and was in no release.
- **Symptom:** 14 of 20 peers had 128 kbit/s where the roster said 5,000, and votes had 94 KB. Without any fault, the last acknowledgement came after 52 to 108 s, against 26 to 32 s with 0.3.0. In one run of four, two running voters got `round_closed`.
- **Cause:** Such a server uploaded its whole vote to two delegates in turn. Both were as slow, and declined it. Only then did it disperse the vote itself.
- **Fix:** It gives only a small vote to a delegate. On the same seed, the last acknowledgement came after 26 s (one run).
- **Test:** `test_overstated_server_uploads_no_large_vote_that_a_delegate_may_decline`.
