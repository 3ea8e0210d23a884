# answers-5: `cluster status` counted the vote of a removed or diverged peer

- **Found by:** a tester, a model, who saw a vote in a round without votes once, while removed peers were running. This cause fits that, but the run was not repeated.
- **Symptom:** `Acknowledged votes` exceeded the votes that count for the quorum.
- **Cause:** The command takes the larger of the proposer's count and the number of peers that report an admitted vote, and included every peer that answered.
- **Fix:** It omits removed and diverged peers.
- **Cost:** None.
- **Test:** `test_vote_of_a_removed_or_diverged_peer_is_not_counted` in `tests/operations/test_true_reports.py`.
