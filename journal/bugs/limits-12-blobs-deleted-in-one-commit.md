# limits-12: one commit deleted all blobs of a sum

- **Found by:** the fixer of limits, a model, from a lead about expired rounds. The erasure of superseded sums had the same mistake.
- **Symptom:** With 1,000,000 phones, a server had 3,445 blob files of the open round after half of its votes. Deleting a copy of them took 0.6 s on that machine. No vote is acknowledged during a commit, and all servers delete at the same decision.
- **Cause:** `RoundExpiry` truncated a round's blobs as one step, and `SumEraser` deleted all that the final sum does not name.
- **Fix:** Both delete 200 blobs, and wait for that commit before the next step.
- **Cost:** Such an erasure takes some seconds, and each step lists the round's blobs.
- **Test:** `test_blobs_of_a_superseded_or_expired_sum_are_deleted_in_several_commits`.
