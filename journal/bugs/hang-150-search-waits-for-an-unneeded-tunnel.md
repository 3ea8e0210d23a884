# hang-150: a cell with all possible votes waited 6 minutes for a tunnel whose forwarder had stopped

Superseded by [the ledger](../decisions/ledger.md).

- **Found by:** the tester of routes, a model, on real processes. The fix of [vote-101](vote-101-running-holder-counts-as-unreachable.md) had caused it.
- **Symptom:** 3 of 6 servers reached only one phone, which was killed 3 s after the abort. The round was final at 387 s, and at 56 s before that fix.
- **Cause:** A search needed the answers of 4 holders to conclude that a peer had not voted. So it waited for the tunnels, whose timeouts allow for
  a queue of votes.
- **Fix:** Half of the old holders suffice if none of them has restarted since the attempt began. Every commit is on a majority, which includes one of
  them. The tester's run is then final at 40 s, with the same participants.
- **Failed:** Shorter timeouts once the forwarder has closed its connection. That passed in the simulator, but the killed process reset two of its three
  connections, and the run took 392 s.
- **Not chosen:** 60 s after any failure of that connection, which gave 84 s. It would drop the acknowledged votes behind a forwarder that is down for 100 s.
  Ignoring repeated offers of one route was not tried: they are how a leader learns of other searchers' transfers.
- **Cost:** With exactly half of the holders, a vote that was never acknowledged, and that only the other half stores, is no longer carried over.
- **Left:** If most holders are behind the failed tunnel, or one of the answering half has restarted, the cell still waits up to 7 minutes. The silent
  holders may then have an acknowledged vote.
- **Tests:** In `tests/simulation/test_tunnels.py`: `test_cell_waits_for_no_tunnel_if_half_of_the_old_holders_have_answered`. Against a shorter wait
  that drops votes: `test_half_of_the_old_holders_prove_no_absence_if_one_has_rolled_back` and
  `test_votes_are_carried_over_if_their_only_forwarder_is_down_for_100_seconds`.
