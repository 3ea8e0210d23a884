# mass-2: with several cells, returned servers held no votes

- **Found by:** the tester of mass dropouts, a model, on real processes.
- **Symptom:** Four of 12 servers missed a round and returned. The other eight, one cohort, then lost their disks while the status was null, and eight acknowledged votes with them.
- **Cause:** `find_required_servers` assumed that an outage shrinks no cell, and returned nothing for several cells. But a return raises the loss: it may take three quarters of the running servers.
- **Fix:** For any number of cells, a returned server is required if a cell does not survive [the loss](../decisions/tolerated-loss.md) among all registered servers. It reports a missing round until a checkpoint lists it.
- **Cost:** One checkpoint after such a return. Up to 10 holders for each slice, a placement covers the absent servers in advance, and needs none.
- **Tests:** `test_votes_survive_the_loss_of_a_cohort_after_another_has_returned`, `test_vote_that_no_server_reports_survives_the_loss_after_returns`.
