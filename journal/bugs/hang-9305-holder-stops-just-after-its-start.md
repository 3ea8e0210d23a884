# hang-9305: a holder that stopped just after its start delayed the abort

- **Found by:** the script of [leads-5](leads-5-returned-holders-count-as-polled.md), on real processes. In 7 of 14 runs it ended in its set-up, since no second abort came.
- **Symptom:** A released cell's holders restarted, a checkpoint recovered their vote, and they were paused at once. Five servers reported the vote as lost, and the round was neither aborted nor final after 160 s.
- **Cause:** The proposer counts a holder as reachable for 300 s if it last heard it through the tunnel, since its answers may wait behind votes. A new process answered the tunnel's probes before the proposer had dialled it again,
  or an answer arrived a fraction of a second after its direct message.
- **Wrong guess:** That the executors had fetched the vote before the pause, so that no abort was needed.
- **Fix:** A process pings the source of a tunneled probe directly, unless it has pinged that peer before. An answer within 4 s after a direct message does not count, as one after a poll did not. The set-up then succeeded in 6 of 6 runs.
- **Rejected:** A shorter wait, or none for a holder that has answered through several peers. Behind thin links, an early abort can cost that holder's votes.
- **Limit:** A holder that really had only the tunnel, and then stops, still costs those 300 s.
- **Test:** `test_holder_that_stops_just_after_its_start_costs_no_tally_timeout` in `tests/simulation/test_holder_tunnel.py`.
