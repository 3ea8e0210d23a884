# core-6: an idle network with one cell never erased its votes

- **Found by:** the tester of the core, a model, on real processes.
- **Symptom:** Four of 8 servers first started after round 1. Four minutes later, the others still had its votes.
- **Cause:** That of [hang-713](hang-713-idle-network-stores-no-tally.md), with one cell whose votes had their redundancy.
- **Fix:** The same.
- **Cost:** One checkpoint.
- **Test:** `test_idle_network_with_one_cell_stores_its_tally_once_half_of_the_servers_return`.
