# hang-906: the simulator expected a decision beyond the bounds for wiped disks

- **Found by:** simulator seed 7647, during the work on stragglers.
- **Symptom:** A checkpoint was chosen by four servers, but no peer learned it. Every poll then ended with "too few can vouch", for 230 s.
- **Trace** (`tests/simulation/regressions/seed_7647.json` on `e627cc70`): Peer 1 was wiped, and caught up at height 3, so it counted as wiped until that height ended.
  The checkpoint of height 3, which registers a sixth acceptor, was chosen at 110.27 s. Peers 0 and 2 were wiped 0.06 s later, before any disk had the decision.
  Height 3 had to be decided again, with three of its five acceptors wiped. The guarantees say that the network then stops and says why, and it did.
- **Cause:** The simulator's `FaultBounds` counted the intact acceptors of the height after the last *chosen* decision: three of six. The protocol was right.
- **Fix:** It checks each height from the newest one that a remaining disk has reached. With only that file changed, the replay passes on `e627cc70`.
- **Seed 770018** (on `ab2b26fa`) was another mistake of the simulator. Only peer 0 had the checkpoint that registers a sixth acceptor, and the phase of liveness cut it off.
  The other four, one of them wiped, are no quorum of the earlier height. The simulator took the core for past that height, since it gives a phone the newest height of its round.
  It now asks only the peers that store decisions, and so adds peer 0 to the core. With only that change, the seed passes on `ab2b26fa`.
- **Tests:** `tests/simulation/test_fault_bounds.py` has one for each. The first also shows that the network learns the checkpoint and goes on after two such wipes.
