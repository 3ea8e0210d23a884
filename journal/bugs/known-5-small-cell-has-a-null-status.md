# known-5: a cell of a few whole copies counted as fully redundant

- **Found by:** the developer of the [tolerated loss](../decisions/tolerated-loss.md), a model, by calculation.
- **Symptom:** With 30 servers and `--holders-per-cell 3`, a vote was on 3 disks and `first_missing_round` was null (simulated). A random loss of 9 servers takes all three in 2% of the draws (calculated). Only votes in no stored sum are exposed.
- **Cause:** The margin for a random loss was waived once each holder had a whole copy.
- **Fix:** In cluster version 8, a round is missing while such a cell has a vote that is in no stored sum. Only the status changes: no checkpoint and no fold is added.
- **Cost:** With cells of up to about 6 holders, the status is null only between a round's stored sum and the next round's first vote. The default of 96 holders is not affected.
- **Tried before:** A fold for each such vote, which broke 18 fault tests, and a floor on the size of a cell; see [the decision](../decisions/small-cells.md).
- **Effect on a tester's script:** That of [mass-2](mass-2-returned-servers-hold-no-votes.md) has cells of 4, and skips its loss unless the status is null. A copy that destroys the cohort regardless of the status found all 8 votes counted.
- **Test:** `test_null_status_means_that_a_small_cell_survives_a_random_loss` in `tests/simulation/test_tolerated_loss.py`.
