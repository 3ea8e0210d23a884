# hang-931: a silent mass loss passes for congestion

- **Found by:** a developer, a model, in two traces of the silent `mass_dropout` with 250 real peers ([silent loss](../decisions/silent-loss.md)).
- **Symptom:** A leader suspected its lost thin voters 6 and 8.5 s after its first ping, in place of 4 s, and the round waited for that. Nine tenths of its other frames arrived within 0.3 s.
- **Cause:** It is inferred, since those runs recorded no samples; the tests reproduce it. The transport took an uplink as congested if a quarter of its connections had a backlog and one large transfer advanced.
  A loss of 30% leaves such backlogs, and the leader was also the new delegate of a thin voter. Between two batches, only voters behind their own uploads acknowledged anything, so the uplink also counted as slow, and the backlogs aged.
- **Fix:** Congestion also needs a quarter of the acknowledgements to be late, counted over the last 1.5 s.
- **Cost:** Congestion that follows a burst of timely acknowledgements is recognized up to 1 s later. `thin_links` with 20 real peers took 74 and 68 s for round 1, against 67 s before, on a busy machine.
- **Test:** `test_peers_that_die_during_a_slow_transfer_do_not_pass_for_congestion` in `tests/runtime/test_transfer_outages.py`.
