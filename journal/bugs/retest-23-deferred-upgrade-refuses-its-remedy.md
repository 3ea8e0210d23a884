# retest-23: a deferred upgrade refused its own remedy

- **Found by:** a tester of the protocol's fixes, a model, on real processes.
- **Symptom:** An upgrade waited for a stopped peer, and `settings show` advised `cluster upgrade --allow-unreachable`. That failed with "cluster_version is 8; expected 9".
- **Cause:** A submission is checked against the settings after all pending orders, also a deferred one. The simulator's tests submit orders without that check.
- **Fix:** An upgrade with that option is checked against the version in force.
- **Test:** `test_upgrade_that_allows_unreachable_peers_overtakes_a_deferred_one` in `tests/changes/test_upgrade_orders.py`.
