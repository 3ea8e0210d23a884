# hang-906: the simulator wiped three of five acceptors, and expected a decision

- **Found by:** simulator seed 7647, during the work on stragglers.
- **Symptom:** A checkpoint was chosen by four servers, but no peer learned it. Every poll then ended with "too few can vouch", for 230 s.
- **Trace** (`tests/simulation/regressions/seed_7647.json` on `e627cc70`): Peer 1 was wiped, and caught up at height 3, so it counted as wiped until that height ended.
  The checkpoint of height 3, which registers a sixth acceptor, was chosen at 110.27 s. Peers 0 and 2 were wiped 0.06 s later, before any disk had the decision.
  Height 3 had to be decided again, with three of its five acceptors wiped. The guarantees say that the network then stops and says why, and it did.
- **Cause:** The simulator's `FaultBounds` counted the intact acceptors of the height after the last *chosen* decision: three of six. The protocol was right.
- **Fix:** It checks each height from the newest one that a remaining disk has reached. With only that file changed, the replay passes on `e627cc70`.
- **Test:** `tests/simulation/test_fault_bounds.py`. It also shows that the network learns the checkpoint and goes on after two such wipes.
