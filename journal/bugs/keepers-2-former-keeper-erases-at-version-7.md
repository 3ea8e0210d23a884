# keepers-2: at cluster version 7, a server that is no keeper erased the last votes

- **Found by:** the developer of [retest-41](retest-41-former-keeper-erases-the-last-votes.md), a model, by reading; reproduced in the simulator.
- **Symptom:** That of retest-41.
- **Cause:** Version 7 has no inventories, so a server that doubts a sum keeps the votes until it has its share. `has_share` was true for an empty share.
- **Fix:** It is false on a server that is no keeper. That also replaces the check of the manifest that retest-41 had added.
- **Cost:** At version 7, a recovered server that is no keeper keeps the votes on its disk until the upgrade, or until their round expires. At first a restored one did too ([retest6-1](retest6-1-restored-server-without-a-share-erases-nothing.md)).
- **Test:** `test_server_that_is_no_longer_a_keeper_keeps_the_last_votes[7]` in `tests/simulation/test_restored_sums.py`.
