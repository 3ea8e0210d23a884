# hang-902: a holder that the polls reached through a relay counted as tunneled

- **Found by:** rerunning the script of leads-5, which ended in its set-up three times: no abort followed the pause of the holders.
- **Cause:** A returning holder answers the probes of [the tunnel](../decisions/holder-tunnel.md), and then counts as reachable for a tally timeout unless the proposer hears it directly. But a poll's answers come through relays, so the proposer often never does.
- **Wrong guess:** The script had once failed in that step before the tunnel existed, so the later failures were first taken for the same race.
- **Fix:** An answer to a poll voids the holder's earlier answers through the tunnel.
- **Scripts:** That of leads-5 then printed OK in two of three runs, and ended in the same step in the third. It must pause the holders before their vote's sum is stored, which is a race; that run was not traced.
- **Test:** `test_holder_that_polls_reach_through_a_relay_and_that_stops_costs_no_tally_timeout` in `tests/simulation/test_failed_recoveries.py`. Two of its three cases fail without the fix.
