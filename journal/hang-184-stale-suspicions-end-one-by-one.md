# hang-184: `first_missing_round` stayed set for minutes after a partition

- **Found by:** a search of new simulator seeds, 1603190 and 1604166; the lead developer, a model, traced them. It was not shown on real processes.
- **Symptom:** Every peer ran and had its share, but some still reported a missing round after 150 s.
- **Cause:** A server reports a round whose margin needs a server that it suspects, and pings that one. It pinged those of one cell only, and in an idle
  network it checks every 10 s. With small cells, dozens of stale suspicions thus ended one by one.
- **Fix:** It pings the servers of further cells of that round too, until they are 12.
- **Cost:** Up to 12 pings in place of one or two, while such servers are down.
- **Test:** `test_stale_suspicions_of_many_small_cells_end_together` in `tests/simulation/test_silent_servers.py`.
