# hang-141: finished attempts were aborted, because their result was proposed in a superseded ballot

- **Found by:** the simulator, seed 1503321; a developer, a model, traced it. It was not shown on real processes.
- **Symptom:** Under partial links, a round had 9 aborts in 256 s. Four of those attempts had a finished tally.
- **Cause:** The first proposer runs phase 1 before the votes arrive. A partly connected peer, which saw only a blocked cell, then polled in a
  higher ballot. The first proposer still sent its result in the old ballot, although its own acceptor had promised the higher one.
  That Accept took 8 s to fail, and the backoff is at least twice the failed phase. The competitor's abort timeout ended first.
- **Fix:** A proposer that gets its result repeats phase 1 at once if its own acceptor has promised a higher ballot. It does so once
  for each height, so competing proposers still back off. No message changes.
- **Effect:** The seed's phase with partial links was run with 12 sequences of random numbers. It had 7 to 9 aborts in 208 to 273
  simulated seconds, and now has one abort in 71 to 82 s.
- **Test:** `test_result_is_not_proposed_in_a_superseded_ballot` in `tests/simulation/test_duels.py`.
