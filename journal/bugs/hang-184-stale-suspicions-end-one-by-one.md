# hang-184: `first_missing_round` stayed set for minutes after a partition

- **Found by:** a search of new simulator seeds, 1603190 and 1604166; the lead developer, a model, traced them. It was not shown on real processes.
- **Symptom:** Every peer ran and had its share, but some still reported a missing round after 150 s.
- **Cause:** A server reports a round whose margin needs a server that it suspects, and pings that one. It pinged those of one cell only, and in an idle
  network it checks every 10 s. With small cells, dozens of stale suspicions thus ended one by one.
- **Fix:** Once they have answered, it pings those of the next cell at once.
- **Failed attempt:** Pinging 12 servers of several cells together. With 30 stopped servers, an idle fleet then exceeded the limit of `test_idle_peers_ping_few_lost_relays`.
- **Test:** `test_stale_suspicions_of_many_small_cells_end_together` in `tests/simulation/test_silent_servers.py`.
