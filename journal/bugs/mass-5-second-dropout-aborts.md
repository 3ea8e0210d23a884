# mass-5: a second dropout aborted the attempt

- **Found by:** a run of 1,000 peers; the tester of mass dropouts, a model, explained and repeated it.
- **Symptom:** 30% of the peers returned from an outage, and another 30% left in the next round. A cell lost its quorum. No vote was lost.
- **Cause:** No decision had listed the returned peers, so the second wave took 43% of the holders. Their redundancy was sufficient, and nothing else asked for a checkpoint.
- **Fix:** The root of the heartbeats asks for a poll once they list over 15% of the servers as returned, and at least two. The proposer then decides a checkpoint. With one cell, that happens only if 30% of the servers are half of its holders.
- **Rejected:** Letting each returned server ask. It cannot tell how many others have returned, so a fleet with 15% dead servers would be polled in each round.
- **Cost:** One checkpoint after a mass return. Dropouts of 8% cause none.
- **Test:** `test_second_dropout_aborts_nothing_after_the_first_has_returned`.
- **Not explained:** One of 24 runs on real processes, on a loaded machine, stopped before the second dropout: some running peer had not reported `last_erased_round` 1 after 180 s. Its state was not kept.
  The duration suggests the wait after the first wave's return. 120 simulated runs of those steps all erased the votes, so there is no test that shows it.
