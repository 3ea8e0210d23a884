# hang-820: changing absences starve a server's removal

- **Found by:** the [recorded check](../decisions/independent-check-with-power-loss.md#findings), `soak` seed 8351. Server 11 was leaving from round 16 until after the last round. In that run's chain, the set of absent servers changed 35 times between heights 17 and 70.
- **Cause:** While a server is leaving, `get_current_keepers` takes the servers that the last decision lists as reachable, not the recently reachable ones. With more than 7 remaining servers, each change of that set gives some keepers other fragment indices.
  `SumRepair` then examines every retained sum again, and those keepers report `taking_over` until they have the new fragments. `RemovalPolicy._has_enough_keepers` needs one poll in which all keepers but one in 12 (all of up to 11) answer without that flag. The next absence comes first.
- **Also seen:** A restarted server sets `_handover_height` to its own height, and so waits for the sums of rounds in which the leaving server held no vote. It also reports `taking_over` for the labels that it has just missed.
- **Experiments** (simulated, one seed): 12 servers, of which one is stopped during each round, and 1 s between rounds.

  | variant | result |
  | --- | --- |
  | Servers 2 to 9 are stopped in turn | Pending after 30 rounds (85 s); applied 7 s after the last one |
  | The same, with keepers from `recently_reachable` | Applied in round 4 |
  | The same, but one keeper may be silent or taking over | Applied in round 6 |
  | Server 2 stays stopped | Applied in round 11 |

- **Not explained:** In the `soak`, the decisions of rounds 39 to 46 (40 s) list no absent server, and the removals still waited. The chain does not record the polls, so it does not show which keepers delayed them.
- **Fix:** In cluster version 8, the keepers stay those of the last 10 minutes while one of them is absent, or while the reachable ones alone have full redundancy. One absent keeper leaves the same state as its failure just after the removal, and the status reports it.
  A larger outage still moves the shares to the reachable servers first.
- **Cost:** None.
- **Test:** `test_removal_applies_although_each_round_lacks_one_server` in `tests/simulation/test_removal_under_faults.py`. The `soak` was not repeated.
