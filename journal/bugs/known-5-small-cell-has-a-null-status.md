# known-5: a cell of a few whole copies counts as fully redundant (open)

- **Found by:** the developer of the [tolerated loss](../decisions/tolerated-loss.md), a model, by calculation.
- **Symptom:** With 30 servers and `--holders-per-cell 3`, a vote is on 3 disks and `first_missing_round` is null (simulated). A random loss of 9 servers takes all three in 2% of the draws (calculated). Only votes in no stored sum are exposed.
- **Cause:** The margin for a random loss is waived once each holder has a whole copy.
- **Considered:** Larger cells would override the operator's setting for every small value. Reporting each such vote as missing would cause checkpoints in long rounds. Neither was built. The default of 96 holders is not affected.
- **Test:** `test_null_status_means_that_a_small_cell_survives_a_random_loss` in `tests/simulation/test_tolerated_loss.py` is expected to fail.
