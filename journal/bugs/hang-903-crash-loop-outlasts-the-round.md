# hang-903: a server in a crash loop keeps a round on thin links undecided

- **Found by:** the existing `test_round_outlasts_a_long_recovery[5-3-20]` in `tests/simulation/test_crash_loops.py`. Its four other cases pass.
- **Symptom:** One of five servers returns with an empty disk every 20 s, and every uplink has 64 kbit/s. The round is not decided after 600 s (simulated).
- **Cause:** Not traced. The case passes on `b284ae6d`, and fails on each later commit of the protocol that was tried, from `1f5be10d` on. That one lets the standby count for a holder that is behind, so it is probably a regression of the fix for the slow counting server.
  A guess: on such links every holder seems behind, and the second count does not fit between two renewals.
- **Open:** No fix was tried. If none is found, undo `1f5be10d` and `0b2c75ea`: the bug that they fix only delays a round.
- **Test:** That case is expected to fail; its limit and timing are unchanged.
