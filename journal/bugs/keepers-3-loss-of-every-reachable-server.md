# keepers-3: the tolerated loss can take every reachable server (open)

- **Found by:** the tester of [keepers-1](keepers-1-absent-servers-reduce-the-tolerated-loss.md), a model, on real processes. It is what that fix leaves.
- **Symptom:** A round runs while 3 of 8 servers are absent, among 17 peers. The other five vote, and lose their disks before the three have returned and got their shares, and the tally is lost. The status names the round as missing until then.
- **Cause:** Only servers store a tally, and the absent ones have no part of this one. It needs a fleet in which 30% of the always-on peers are at least as many as the reachable servers.
- **Fixed in part:** If none of those servers has voted, the voters still have every vote. In cluster version 8, a returning server then has the lost sum voided, and the ordinary fold counts the votes again
  (`test_voters_restore_the_tallies_of_an_outage_if_no_lost_server_has_voted`). The servers get those votes again until that sum is stored.
- **Tried:** Keeping the votes does not help if a lost server has voted. [The decision](../decisions/absent-servers.md) has that run and the other options; only copies on outbound-only peers would be a complete fix.
- **Test:** `test_tally_survives_the_loss_of_every_server_that_was_reachable` in `tests/simulation/test_restored_sums.py` is expected to fail.
