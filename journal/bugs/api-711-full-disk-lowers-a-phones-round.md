# api-711: a phone that could not write reports an earlier final round

- **Found by:** the recorded check of the promises, seed 8218. Within one process, the `last_final_round` of a running phone with a full disk fell from 6 to 5, and from 14 to 0. Its state was `catching_up`, and no result was wrong.
- **Cause:** After a failed write the phone is loaded from its disk again. Until then, the status is the last one of a gateway, with that gateway's round, or round 0 if there was none.
- **Fix:** `PhoneRoutes` records the phone's last final round and its settings, at each progress and each status, unless a write has failed, and the status always has those. That passed the test below, and the other 20
  of that file and of `tests/cli/test_intermittent.py`.
- **Test:** `test_phone_that_cannot_write_reports_its_last_stored_round` in `tests/changes/test_running_phone.py`
