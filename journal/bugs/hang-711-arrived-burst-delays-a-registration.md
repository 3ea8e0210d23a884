# hang-711: a round that waits for its target registered no phone for 30 s

- **Found by:** simulator seed 7702409 on `76389389`, without any fault: the 30 s visit of an expired phone ended without an answer.
- **Wrong guess:** that the simulator was stricter than the 60 s which the manual allows a membership change. The first registration of a round does not wait for those.
- **Cause:** No checkpoint begins while a burst of votes is in transit that gives the round its quorum, for up to 30 s. That still held after the burst had arrived, when the round was waiting for its participation target, and so for that very phone.
- **Fix:** The burst ends once every reachable voter is admitted. Background work no longer yields in that wait either.
- **Test:** `test_round_that_waits_for_its_target_registers_a_returning_phone` in `tests/simulation/test_expiry.py`.
