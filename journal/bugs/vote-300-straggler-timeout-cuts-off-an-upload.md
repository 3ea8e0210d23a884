# vote-300: the straggler timeout cuts off a vote that was submitted in time

**Symptom.** Once, on real processes, 3% of the peers fell silent while late votes were in transit on slow, lossy links. Two undisturbed voters stayed `pending`
for 39 s, and then got `round_closed`. That run's logs were not kept.

**Cause.** When the straggler timeout expired, a cell closed at once, even with an announced vote whose voter it reached. That timeout begins at the quorum. In a window of 25 s
the quorum comes after 9 s, so the last voters have 14 s. A slow voter whose delegate falls silent needs its upload, the suspicion, and a second upload.
[hang-300](hang-300-outage-measured-as-slow-link.md) added up to 30 s to that suspicion, and to the leader's request for the missing fragments.

The simulator shows the exclusion with one silent delegate. On real processes it did not recur in 13 rounds of `slow_last_voter` with 60 peers and silent servers, but the old build's
p99 for an acknowledgement reached 13.8 s there, and 10.8 s without hang-300. So this cause fits the report, and is not proven to be the one of that run.

**Fix.** After the timeout, a cell waits up to 30 s for the votes that were announced before it, while it reaches their voters.

| option | verdict |
| --- | --- |
| Wait for every pending vote | In a fleet whose phones arrive all the time, some vote is always pending. |
| Wait one more straggler timeout | With a timeout of 3 s, that is less than one suspicion. |

**Cost.** A voter that stays connected and never completes its upload delays a round by 30 s more.

**Test.** `tests/simulation/test_late_uploads.py`.
