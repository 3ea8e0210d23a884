# keepers-4: leaving servers reduced the tolerated loss

- **Found by:** the second reader of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, by reading. It was reproduced in the simulator only, at cluster versions 7 and 8.
- **Symptom:** 3 of 8 servers, among 17 peers, miss a round, and the operator removes them. From the decision that lists them as leaving, `first_missing_round` was null, although the loss could take the other five until the removal.
- **Cause:** Shares, layouts and the status all took the loss among the servers that are not leaving.
- **Fix:** While the leaving servers raise the loss, every server reports the stored rounds, those with unsummed votes, and the open one. Only the status changes, and no removal waits for it.
- **Cost:** Where the limit of three quarters applies, the status is set until the removal, even if the leaving servers still have their shares. Larger shares for that short time would add a repair to each removal.
- **Test:** `test_round_is_missing_while_leaving_servers_raise_the_loss` in `tests/simulation/test_tolerated_loss.py`.
- **Failed attempt:** The first test ran its round after the removal was submitted, and the removal was complete by then.
