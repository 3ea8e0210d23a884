# limits-11: a lost server makes the others count earlier batches again (open)

- **Found by:** a run with 1,000,000 phones ([folds](../decisions/folds.md#open-problems)); seen again at 40,000 after the fix of [limits-2](limits-2-lost-server-stalls-a-large-round.md).
- **Symptom:** With one of seven servers killed at 98% of 24,005 votes, the decision took 62 s on a busy machine. The target is 30 s.
- **Cause:** A running sum is only in its executor's memory, and a change of the reachable servers moves every range. The new executors need each batch that is not in the stored sum, so its holders count it again.
- **Tried:** Only the rebuild of the lost slice was made faster; the [profile](../decisions/rebuild-window.md#what-remains) after that shows merges and encoding. Two remedies were considered and not built. An assignment of the ranges that survives a loss changes the task graph, which is part of the disk format, and still leaves the lost server's ranges. A second executor for each range doubles the merges of every round.
- **Test:** `test_lost_server_causes_no_recount_of_the_slices_of_other_servers`, which is expected to fail.
