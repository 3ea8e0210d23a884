# known-5: a cell of a few whole copies counted as fully redundant

- **Found by:** the developer of the [tolerated loss](../decisions/tolerated-loss.md), a model, by calculation.
- **Symptom:** With 30 servers and `--holders-per-cell 3`, a vote was on 3 disks and `first_missing_round` was null (simulated). A random loss of 9 servers takes all three in 2% of the draws (calculated). Only votes in no stored sum were exposed.
- **Cause:** The margin for a random loss is waived once each holder has a whole copy.
- **Fix:** Such cells no longer arise. `cluster init` raises a value below 10, and an upgraded network places its cells as if it had 10. See [the decision](../decisions/small-cells.md).
- **Limit:** Cluster version 7 cannot change its layouts. `--allow-small-cells` keeps small cells for the fault check, and the status still waives the margin there.
- **Cost:** With a value below 10, a vote goes to more holders. The default of 96 is not affected.
- **Tests:** `test_null_status_means_that_an_upgraded_small_cell_survives_a_random_loss`, `test_random_loss_rarely_takes_a_whole_cell_of_the_safe_size` and `test_small_cells_are_enlarged`.
