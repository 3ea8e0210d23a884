# hang-620: a task's file that no gateway has delays a running phone's votes

- **Found by:** seed 8113 of the [independent check of changes](../decisions/independent-check-of-changes.md). The server through which a task was published lost its disk 2 s later, before any other had the file.
- **Symptom:** The order stayed pending with "0 of 7 servers have its file", and the rounds went on. The clients of both running phones kept asking `/v1/tasks/`.
  Without any fault, the two then missed two and three of the last three rounds, one vote got `round_closed` after 15 s, and two reads of a record got 503 after 10 s.
- **Cause:** A gateway without the file answers `GET /v1/task` with 503 `unavailable` and `Retry-After: 2`. `ServerHints.retry_times` applies that to every request for that server.
  The download asks all servers in each pass, so votes and reads find few that they may ask. This follows from the phone's log and from the code; no directed run has confirmed it.
- **Fix:** The answer is 404 `missing_task_file`, which has no `Retry-After`. Both phone libraries try the next server after an unknown code, and back off after a pass, so neither changes.
- **Test:** `test_missing_file_does_not_delay_the_other_requests_of_a_phone` in `tests/gateway/test_task_changes.py`.
