# retest-42: an overtaken upgrade blamed the peers' release

- **Found by:** the tester of the fix of [retest-23](retest-23-deferred-upgrade-refuses-its-remedy.md), a model, on real processes.
- **Symptom:** After `--allow-unreachable` had overtaken a deferred upgrade, `settings show` said that the peers do not speak version 8, which they ran.
- **Cause:** The proposer's poll was about the next version, 9, and was applied to any order that names a version.
- **Fix:** It applies only to an order for the next version. Any other is refused for its number.
- **Test:** `test_upgrade_that_allows_unreachable_peers_overtakes_a_deferred_one` in `tests/changes/test_upgrade_orders.py`.
