# known-5: a cell of a few whole copies counts as fully redundant (open)

- **Found by:** the developer of the [tolerated loss](../decisions/tolerated-loss.md), a model, by calculation.
- **Symptom:** With 30 servers and `--holders-per-cell 3`, a vote is on 3 disks and `first_missing_round` is null (simulated). A random loss of 9 servers takes all three in 2% of the draws (calculated). Only votes in no stored sum are exposed.
- **Cause:** The margin for a random loss is waived once each holder has a whole copy.
- **Tried:** Reporting each vote of such a cell as missing, so that a fold replaces it. That passes the test below, and affects cells of up to 5 holders. But 18 fault tests then failed, nearly all in `test_silent_servers.py` and `test_votes_from_voters.py`, which use cells of 3 to lose a whole one. It was not kept, since it needs replacements for them that are as strict.
- **Also tried:** A floor on the size of a cell, which was undone; see [the decision](../decisions/small-cells.md). The default of 96 holders is not affected.
- **Test:** `test_null_status_means_that_a_small_cell_survives_a_random_loss` in `tests/simulation/test_tolerated_loss.py` is expected to fail.
