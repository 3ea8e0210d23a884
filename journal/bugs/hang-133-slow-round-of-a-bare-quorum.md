# hang-133: a round of a bare quorum of a large fleet misses the simulator's limit

- **Found by:** the simulator, seed 1305609; a developer, a model, traced it. It was not shown on real processes.
- **Symptom:** 154 of 256 peers are left, with cells of 5 holders and a relay fan-out of 3. The round takes 184 s, and the limit is 150 s.
- **Cause:** Waits for silent peers add up. In one trace, the bootstrap took 45 s, the abort 42 s and the search for earlier votes 55 s.
  Seed 1301887 missed the same limit while its proposal waited for one silent relay after another. Seed 1303746 also missed it, and was not traced.
  Both run differently since unrelated changes, and passed then.
  In a second trace, the peers fell silent just after they had answered the bootstrap's poll, so that decision listed 255 as reachable. It took 40 s,
  the poll that makes the peers ready 30 s, the abort 20 s, and the second attempt over 90 s. Three directed runs, in which the peers pause
  during the bootstrap's proposal, took 66 to 117 s. They meet the limit, so the test still uses the seed.
- **Fix:** None was tried. A shorter search could drop acknowledged votes.
- **Test:** `tests/simulation/test_bare_quorum.py`, which was expected to fail.
- **Since the ledger:** The seed runs differently, and meets the limit: its two rounds together took 96 s on one commit and 163 s on another. That is
  chance, not a fix, since the waits still add up. The test is now an ordinary one that ends after the liveness phase, where it used to fail.
- **Fixed:** A directed run showed the sum: 128 peers in cells of 5 holders, of which 40% fall silent. The abort came after 14 to 18 s, and listed them as absent. The next
  attempt then took another 10 to 12 s, since its leaders, relays and task executors each waited a full timeout for those same peers, one after the other. They now get
  [one short timeout](../decisions/outages.md), and that attempt takes 3 to 4 s (simulated, three seeds).
- **Test of the fix:** `test_attempt_after_an_abort_does_not_wait_again_for_the_peers_that_it_lists_as_absent` in `tests/simulation/test_silent_groups.py`.
