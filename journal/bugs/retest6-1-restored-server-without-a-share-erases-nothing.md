# retest6-1: at cluster version 7, a restored server that is no keeper never erased

- **Found by:** the tester of the fix of [keepers-2](keepers-2-former-keeper-erases-at-version-7.md), a model, on real processes. It is a regression of that fix.
- **Symptom:** Of 34 servers, one that is no keeper was restored from a backup. It kept that backup's votes, and its `last_erased_round` stayed 0.
- **Cause:** It waited for a share, which most servers of a large fleet never get. The developer had accepted that as a cost, and had underrated how ordinary one restore is.
- **Fix:** Among over 32 servers, one that is no keeper erases unless a recovery has followed the sum. Only then does it keep the votes until the upgrade, as the manual says.
- **Limit:** At version 7, such a server still erases if most keepers were restored too and no recovery was needed, which takes a majority of outbound-only peers. Version 7 has no message with which it could check a protected sum.
- **Test:** `test_restored_server_of_a_large_fleet_erases_at_cluster_version_7_without_a_share` in `tests/simulation/test_restored_sums.py`.
