# core-1: long-absent servers returned without a share of any tally

- **Found by:** the tester of the core, a model, on real processes.
- **Symptom:** Two of 8 servers started after round 1, and the status was null. The other six lost their disks, which was 30% of the peers, and the tally was `lost`.
- **Cause:** Keepers are the servers that a decision has listed in the last 10 minutes. A returned server was none, so it had nothing to report. Only the votes' redundancy could cause a checkpoint.
- **Fix:** `find_required_keepers` judges the keepers by [the loss](../decisions/tolerated-loss.md) among all registered servers. A server that they need reports the first retained round, and asks for a checkpoint.
- **The same kind:** The check for silent keepers ignored a returned server that was not needed while all keepers ran. And over 32 keepers were planned for a cohort's share of all servers, although absences raise its share of the others.
  Cluster version 8 plans for that; version 7 reports the tallies as missing until the servers return or are removed.
- **Cost:** One checkpoint, and the copies for the returned servers.
- **Tests:** `test_tally_survives_the_loss_after_long_absent_servers_have_returned`, `test_silent_keeper_is_missing_if_a_returned_server_raises_the_loss`, `test_large_group_of_keepers_counts_a_cohort_by_its_share_of_the_present`, `test_blob_survives_the_loss_of_the_servers_that_are_not_long_absent`.
