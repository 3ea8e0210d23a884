# erasure-1: an elected proposer delays the fold by a minute for each earlier candidate

- **Found by:** the fixer of erasure, a model, by reading, in the search for [a stall that was seen twice](../decisions/erasure-stall.md).
- **Symptom:** The first candidates for the proposer's role paused just after a `Final`, and a voter restarted. The pause ended after 12 s. The round's votes stayed on the disks for 97 s with one paused candidate, 217 s with three and 277 s with four (simulated, idle networks of 4 to 12 servers).
- **Cause:** `FoldDriver` let the candidate of rank *k* begin *k* job timeouts after the decision. The voter's `FreshnessRequest` had such a candidate elected. The earlier ones then followed it, so nobody folded. No decision ended that height, since the network was idle.
- **Fix:** The elected proposer begins at once. The same cases now take 44 to 62 s (simulated). No other wait depends on a candidate's planned rank.
- **Cost:** None without an election.
- **Test:** `tests/simulation/test_idle_erasure.py`.
