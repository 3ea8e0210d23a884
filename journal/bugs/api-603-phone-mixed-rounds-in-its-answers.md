# api-603: a phone mixed a gateway's round with its own

- **Found by:** the independent check, on real processes.
- **Symptoms:** A phone whose last final round was 16 passed on the open record of round 18, and then reported 16 again. Its status of round 14 had the 28 votes of round 13.
- **Cause:** What a phone passes through comes from a gateway that can be ahead or behind. Only the finality of a record was compared with the phone's state.
- **Fix:** A round beyond the phone's open one gets 404 without any request. A 404 for its open round, and members or an attendance from an earlier round, make it ask the next gateway;
  for a later round it first catches up. The status waits up to 2 s for one of the phone's round, and otherwise has no count, pace or accuracy.
- **Test:** `test_phone_mixes_no_other_round_of_a_gateway_into_its_answers` in `tests/cli/test_intermittent.py`.
