# retest-41: a server that was absent for over 10 minutes still erased the last votes

- **Found by:** the tester of the fix of [answers-9](answers-9-returning-server-erases-the-last-votes.md), a model, on real processes.
- **Symptom:** Three of 8 servers, among 17 peers, stopped as a round ended, and stayed down for 11 minutes. The other five lost their disks. The three returned and erased their votes, and the tally was lost.
- **Cause:** That fix skipped its check on a server that lacks nothing of its share. After a long absence, a server is no keeper, and so has an empty share.
- **Fix:** The check is skipped only if the server also has the sum's manifest.
- **Limit:** At cluster version 7, which has no inventories, such a server still erased, until [keepers-2](keepers-2-former-keeper-erases-at-version-7.md).
- **Test:** `test_server_that_is_no_longer_a_keeper_keeps_the_last_votes` in `tests/simulation/test_restored_sums.py`.
