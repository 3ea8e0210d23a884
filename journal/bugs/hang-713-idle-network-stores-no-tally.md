# hang-713: after half of the servers return, an idle network stores no tally

- **Found by:** simulator seed 9820178 on `80a4e975`, with 30 peers, 14 servers and two cells: the repair had not ended 590 s after all peers had returned. Nothing is lost; the votes stay on their holders.
- **Cause:** A blob needs receipts from over half of the servers, and goes only to the keepers, which the last decisions list as reachable. Those were 7 of 14. A returned server causes a checkpoint only if the
  redundancy of the *votes* needs it, which it never does with several cells. So nothing lists the other seven until the next round ends. In a directed run, that round's `Final` did end the wait.
- **Fix:** A returned server that is no keeper asks for a checkpoint if the keepers are no majority (`find_required_keepers`).
- **Cost:** One checkpoint.
- **Test:** `test_idle_network_with_several_cells_stores_its_tallies_once_half_of_the_servers_return` in `tests/simulation/test_unfolded_rounds.py`.
