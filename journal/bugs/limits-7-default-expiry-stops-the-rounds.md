# limits-7: with the default expiry, vanished phones stopped the rounds

- **Found by:** `benchmarks/voter_fleet/round_hours.py`, a simulation. The manual only warned of it.
- **Symptom:** If phones visit 1.5 times a day and 2% vanish daily, the rounds grow longer until none is final.
- **Cause:** Vanished phones counted in the quorum for 10 final rounds, and each round took longer for that.
- **Fix:** `cluster init` writes 3, with which such a round votes for 22 h and confirms for 16 h (simulated). `Settings` keeps 10, since a stored genesis may omit the field. So a network that exists needs `tallynet settings set --expire-after-rounds 3`.
- **Cost:** A phone that misses three rounds needs one more visit. That is common where rounds are much more frequent than visits.
- **Not solved:** If over 40% vanish within the window, nothing expires; see [expiry](../decisions/expiry.md).
- **Test:** `test_manifest_has_the_documented_format`.
