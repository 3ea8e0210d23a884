# hang-133: a round of a bare quorum of a large fleet misses the simulator's limit

- **Found by:** the simulator, seed 1305609; a developer, a model, traced it. It was not shown on real processes.
- **Symptom:** 154 of 256 peers are left, with cells of 5 holders and a relay fan-out of 3. The round takes 184 s, and the limit is 150 s.
- **Cause:** Waits for silent peers add up. In one trace, the bootstrap took 45 s, the abort 42 s and the search for earlier votes 55 s.
  Seed 1301887 missed the same limit while its proposal waited for one silent relay after another. Seed 1303746 also missed it, and was not traced.
  Both run differently since unrelated changes, and passed then.
- **Fix:** None was tried. A shorter search could drop acknowledged votes.
- **Test:** `tests/simulation/test_bare_quorum.py`, which is expected to fail.
