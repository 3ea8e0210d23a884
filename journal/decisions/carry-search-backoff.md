# The search for a vote to carry over backs off without limit

Superseded by [the ledger](ledger.md).

- **Found by:** a reader, a model, as a lead. A developer, a model, reproduced it in the simulator.
- **Symptom:** The old holders answer pings but no search for 25 minutes. After the heal, the round stays below its
  quorum, which needs the votes of sleeping phones, for over 150 s.
- **Cause:** `_Failure.delay` doubled at each failure, also while the wait itself was capped. Only a change in the leader's
  own suspicions reset it.
- **Fix:** An inconclusive search backs off to 2 s within the carry timeout, and to that timeout, 60 s, afterwards.
- **Cost:** One search a minute for each such voter while the fault lasts.
- **Test:** `test_inconclusive_search_is_repeated_long_after_the_carry_timeout` in `tests/simulation/test_carry_over.py`.
