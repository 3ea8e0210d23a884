# retest6-2: the replacement of a lost disk waited for a status that only it could clear

- **Found by:** the tester of the fix of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, on real processes. It is a side effect of that fix.
- **Symptom:** One of 3 servers, among 12 peers, had lost its disk. `first_missing_round` stayed set until that server ran again, but the manual and `cluster status` said to replace no disk meanwhile.
- **Cause:** The status is right, and now waits for an absent server. The advice did not distinguish an intact disk from a lost one.
- **Fix:** Both texts say not to wait with a lost disk.
- **Test:** `test_status_of_a_missing_round_says_to_start_a_server_whose_disk_is_lost` in `tests/cli/test_cluster_processes.py`.
