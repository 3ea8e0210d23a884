# A holder that left a partition moved the fragments of running holders

- **Found by:** a developer, a model, while fixing [hang-41](../bugs/hang-41-heartbeats-of-two-roots.md).
- **Symptom:** `test_leader_redirects_no_fragment_while_the_first_holders_return` saw redirections with 13 of 60 seeds. They cost only traffic.
- **Cause:** They never came from the leader. A holder that had been cut off voted at the heal, still suspected the earlier candidates, and took
  the role. Redirections were delayed only for a peer that had been blocked while it led, and this one led only once half of the holders had answered.
- **Fix:** In its first 2 s in the role, a peer also delays them by 2 s if a holder has just returned. None of 150 seeds has a redirection now.
  With 6 of the first 60, no fragment had to be requested at all, so the new test does not require a request.
- **Cost:** Directly after a heal, the fragments of holders that are still absent move up to 4 s later.
- **Test:** `test_returned_holder_that_takes_the_lead_redirects_no_fragment` in `tests/simulation/test_recovery.py`. Not run on real processes.
