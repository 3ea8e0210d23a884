# scale-1: a steady stream of phones kept a round with its quorum open

- **Found by:** `benchmarks.voter_fleet`, with 40,000 phones at 250 visits a second. The round took 5,700 votes beyond its quorum, and closed only at the straggler timeout of 30 s.
- **Cause:** A draining cell closes once no announced vote is pending. A vote is pending for about a second, so above a few votes a second there always was one. Peers never showed this, because each announces once and their number is small.
- **Fix:** A cell that has been asked to close, also for a checkpoint, ignores the announcements of new phones. Their gateways repeat them at the next height, or answer `round_closed`. The proposer has already waited for the phones that run.
- **Test:** `test_steady_stream_of_votes_does_not_keep_a_round_with_its_quorum_open` in `tests/gateway/test_rounds.py`.
