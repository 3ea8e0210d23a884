# hang-906: a chosen checkpoint that no peer learns (open)

- **Found by:** simulator seed 7647, during the work on stragglers.
- **Symptom:** A checkpoint is chosen by four servers, but no peer learns it. Three disks are wiped and two servers have restarted, so every poll ends with "too few can vouch". The simulator expects a decision from those peers, and gets none in 230 s.
- **Cause:** Not traced. Either the quorum rule is stricter than documented, or the simulator's `FaultBounds` takes the peers for a quorum of the next height. The same schedule passes on `1a01f7e3`, but any change of timing makes it another run. Seed 770018 failed in a similar state on a build just before `ab2b26fa`.
- **Open:** No fix was tried. `caf472da` changed the timing, and neither this schedule under 23 seeds nor that of 770018 fails on it. That is no fix.
- **Test:** None shows it today. To see it, replay `tests/simulation/regressions/seed_7647.json` on `e627cc70`.
