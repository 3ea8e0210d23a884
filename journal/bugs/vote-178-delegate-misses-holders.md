# vote-178: a delegate with partial links cost a fully connected voter its round

- **Found by:** a tester, a model, twice with a straggler timeout of 10 s; those runs were not traced. A search over about 500 simulated networks with one or two partly linked servers then showed it in four.
- **Symptom:** An outbound-only voter with all of its links, and with a fully connected leader, was not in the `Final`.
- **Cause:** Its delegate reached the leader, but too few other holders. The voter leaves such a delegate only after 60 s, since it may be merely overloaded. The cell waits for the straggler timeout and 30 s.
- **Fix:** The delegate knows the difference. If the leader keeps asking for fragments that it has sent, it pings one of those holders. If it suspects one in two requests that are 4 s apart, and the leader does not, it sends `SlowDelegateNotice`.
  The voter then uploads to the next delegate, about 25 s after its vote. That message needs cluster version 8.
- **Rejected:** A shorter timeout on the voter, which would repeat uploads in an overload. A notice at the first suspicion, which can predate a heal.
- **Limits:** A voter follows two such notices, and the second can be too late for a short straggler timeout. The other omitted voters that were examined had a partly linked leader, which the guarantees state. The search had no phones.
- **Test:** `test_round_counts_a_fully_connected_voter_whose_delegate_reaches_only_the_leader` in `tests/simulation/test_partial_links.py`.
