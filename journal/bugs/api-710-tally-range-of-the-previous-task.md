# api-710: a tally request used the probe count of the previous task

- **Found by:** the recorded check of the promises, seed 7051. A peer that was behind a task switch answered 400 to valid rows. Reading then showed the worse case: a request without `stop` that waited
  across a switch to a larger task got 200 with only the old number of rows.
  On real peers (seed 7070), six answers had 600 of 720 rows, and two peers exited with an internal error when the new task had fewer probes.
- **Cause:** The route parsed the range before its wait, and a round that is not open yet gets the settings of the open one. The early checks of a permission and of a vote's length had the same flaw,
  the latter only for a new task with the old digest.
- **Fix:** For such a round, a peer and a phone check no value against the settings before they know them. Labels and count exponents were already read after the wait.
- **Test:** `test_tally_that_is_requested_before_a_switch_has_the_rows_of_the_new_task` in `tests/changes/test_running_phone.py`.
