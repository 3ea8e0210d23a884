# vote-933: a successor could close without a voter after the short timeout

- **Found by:** a developer, a model, by reading. No run has shown a lost vote.
- **Cause:** A leader's view lists the servers that have missed only the short timeout of an outage. A holder that adopted the view took them as suspected. Had it then become the leader, it would not have waited for their ping timeout.
- **Fix:** During an outage, a reported peer that has not been heard since is `MISSING`. It becomes `SUSPECTED` only by the adopter's own unanswered ping.
- **Test:** `test_report_during_an_outage_leaves_out_no_voter_before_its_own_ping_timeout` in `tests/protocol/test_detector.py`.
