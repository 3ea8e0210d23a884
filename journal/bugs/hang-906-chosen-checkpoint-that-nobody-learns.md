# hang-906: a chosen checkpoint that no peer learns (open)

- **Found by:** simulator seed 7647, during the work on stragglers.
- **Symptom:** A checkpoint is chosen by four servers, but no peer learns it. Three disks are wiped and two servers have restarted, so every poll ends with "too few can vouch". The simulator expects a decision from those peers, and gets none in 230 s.
- **Cause:** Not traced. Either the quorum rule is stricter than documented, or the simulator's `FaultBounds` takes the peers for a quorum of the next height. The same schedule passes on `1a01f7e3`, but any change of timing makes it another run. Seed 770018 failed in a similar state on a build just before `ab2b26fa`.
- **Open:** No fix was tried. That the round ends once every peer runs is from reading the quorum rule.
- **Test:** `seed_7647` in `tests/simulation/test_regressions.py` is expected to fail.
