# hang-943: listed votes waited for the tally's timeout if only a relay reached their holders

- **Found by:** a search of 700 simulated runs with lasting partial links, omitted servers and checkpoints at random times, in fleets of 5 to 24 peers. It looked for slow rounds, since the simulator's limit of 600 s hides a wait of 300 s.
- **Symptom:** In five runs, one round took 350 to 540 s. In the one that was traced, nothing advanced until the abort for the tally's timeout, and the round was final 3 s later.
- **Cause:** An abort listed a cell's votes, and its holders as absent. The executor missed the closed set, and reported that. The poll reached one holder through a relay, so the proposer waited for another executor.
  But the executor did not refuse, because for an earlier height it excuses the peers that the last decision lists as absent.
- **Fix:** A loss that has been reported for 30 s without a gap counts as proven, whatever the poll reaches. The abort releases only that cell, and the [tunnel](../decisions/holder-tunnel.md) recovers its votes.
  A recovered vote is exempt: an abort would give it up, so it keeps its 300 s.
- **Rejected:** Making the executor refuse. The next executors are a few successors, which need not include the relay. Letting the proposer excuse absent peers too would abort 6 s after a heal, while executors still dial the returned holders.
- **Second cause:** While the recovered vote's sum was being stored, a renewal listed the partly linked holders again, which cost two more aborts. A closed round of a later attempt now gets a renewal only if its layout lacks the servers for that sum.
- **Cost:** A search that would have succeeded after more than 36 s now causes an abort, which loses no vote.
- **Test:** `test_listed_votes_whose_holders_only_a_relay_reaches_cost_no_tally_timeout` in `tests/simulation/test_holder_tunnel.py`. Its rounds took 325 and 345 s without the fix (simulated).
