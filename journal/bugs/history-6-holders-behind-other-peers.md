# history-6: one server ended a round without the votes of the others

- **Found by:** the tester of recorded histories, a model, on real processes. [split-servers](../decisions/split-servers.md) had accepted it as a limit.
- **Symptom:** A server had links to the outbound-only peers, and none to the two other servers. It aborted the attempt, and the round ended without three acknowledged votes that those two held.
- **Cause:** Inventories and fragments needed direct links.
- **Fix:** [The holder tunnel](../decisions/holder-tunnel.md). It also ends hang-702 and the limit of hang-710.
- **Changed tests:** Three tests required that such votes are left out, or that a slow phone carries none. They now require that the votes count.
- **Tests:** `tests/simulation/test_holder_tunnel.py`, `test_voting_server_that_reaches_only_phones_counts_the_votes_of_the_others` in `test_outages.py`, and `test_votes_of_a_holder_that_only_the_polls_reach_are_counted` in `test_released_votes.py`.
