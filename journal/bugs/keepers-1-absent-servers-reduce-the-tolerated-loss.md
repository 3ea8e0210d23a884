# keepers-1: absent servers reduced the tolerated loss

- **Found by:** the tester of [retest-41](retest-41-former-keeper-erases-the-last-votes.md), a model, twice on real processes.
- **Symptom:** With 3 of 8 servers absent, among 17 peers, the other five reported a null `first_missing_round`. Their loss, which is 30% of the peers and under three quarters of the servers, took a tally.
  In the simulator, 12 of 16 servers also took a tally that was stored while one other was absent.
- **Cause:** The status and the keepers' shares limited the loss to three quarters of the *reachable* servers. The promise limits it to three quarters of all of them.
- **Fix:** Both use the registered servers that are not leaving. In cluster version 8, the shares of up to 32 servers grow until they survive that loss, up to whole copies. Every server reports the rounds that still need an absent one.
  See [the decision](../decisions/absent-servers.md), also for the costs and for what no share can do.
- **Wrong guess:** That the 10 minutes after which a server stops being a keeper were the cause. The status was null from the first minute.
- **Tests:** `test_round_is_missing_while_the_loss_can_take_every_reachable_server`, `test_open_round_is_missing_while_its_layout_needs_an_absent_server` and `test_tally_of_an_outage_survives_the_loss_among_all_servers` in `tests/simulation/test_tolerated_loss.py`.
