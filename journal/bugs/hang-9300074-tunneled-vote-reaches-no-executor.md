# hang-9300074: a vote that came through the tunnel reached no executor

- **Found by:** simulator seed 9300074 on `d1939b69`. It passed on later commits only by timing.
- **Symptom:** With partial links, the tally of recovered votes ran into its timeout of 300 s, and waited again in the next attempt.
- **Cause:** A rebuilder tries the tunnel only after a failed pass over its sources, and that failure also refuses and drops its requests. It had the vote about 2 s later, and nobody to send it to.
  The executor asked it again only after all other rebuilders had refused. With 28 servers that took over 20 s, so the rebuild had expired and began anew. With few servers or short round trips, the second request came in time.
- **Wrong guess:** That the tunnel found no route. It brought each vote dozens of times.
- **Fix:** A rebuild of a released height keeps the refused requests, and answers them once it has the vote. With that patch on `d1939b69`, the seed's round is final after 285 s of simulated time; it was still open after 805 s.
- **Rejected:** Refusing only after the tunnel has failed. A rebuilder waits up to 300 s for a holder that has once answered through the tunnel, and the executor would have waited with it.
- **Cost:** An executor can get one fragment from several rebuilders.
- **Limit:** The rebuild still expires 20 s after its last request, so a slower transfer needs the executor's next pass.
- **Tests:** `test_vote_from_the_tunnel_reaches_an_executor_that_was_refused_before` in `tests/simulation/test_holder_tunnel.py`; `regressions/seed_9300074.json`.
- **Seen again:** Seed 10100771 on `e96bf8c4`, before the fix, had five aborts in one round, which was final after 675 s. With the fix switched on from its second abort, the same run had no further abort, and the round was final after 332 s.
