# api-601: a phone answered `not_final` for a round that it had served

- **Found by:** the independent check, on real processes.
- **Cause:** A phone passes tallies and decisions through from one gateway. After a failover to a gateway that had missed the round, it passed on that gateway's 404. Only records had a check.
- **Fix:** A 404 counts only from a gateway that has the phone's last final round; otherwise the phone tries the next one.
- **Test:** `test_phone_passes_on_no_404_of_a_gateway_that_lacks_its_round` in `tests/cli/test_intermittent.py`.
