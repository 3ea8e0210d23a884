# page-53: a lost round hid the label shares of all older rounds

- **Found by:** the clients tester, a model, by reading.
- **Symptom:** The dashboard showed no labeled share for the round after a lost one, or for any earlier round.
- **Cause:** It reads labels from the newest round down, and stopped at the first error, to try again with the next page.
  The answer 410 `lost` never ends.
- **Fix:** It skips a lost round. The round after it has a labeled share, and no changed share.
- **Test:** `test_lost_rounds_are_reported_and_are_not_missing` in `tests/runtime/test_missing_round.py`, on real peers.
