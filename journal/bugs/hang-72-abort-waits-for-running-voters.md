# hang-72: a partly connected server that was the only holder stalled the round for ever

- **Found by:** the core tester, a model. The first fix of [vote-50](vote-50-omitted-server-aborts-a-healthy-attempt.md) had caused it.
- **Symptom:** All 16 peers had voted, and 15 were fully connected. The only holder admitted 9 votes, and no abort followed.
- **Cause:** The other servers aborted only once the running voters were a quorum. Phones that stop at their acknowledgement never were.
- **Fix:** That condition is removed. The next attempt fetches the votes of the offline voters through the outbound-only peers.
- **Test:** `test_quorum_is_completed_by_the_offline_voters_of_a_partly_connected_holder` in `tests/simulation/test_tunnels.py`.
