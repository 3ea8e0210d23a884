# hang-61: a peer that keeps returning holds a cell open for ever

Superseded by [the ledger](../decisions/ledger.md).

- **Found by:** a search of new simulator seeds (503265). A developer, a model, traced it.
- **Symptom:** After an abort, with partial links outside a connected quorum, one cell was "still closing" for over 9 minutes.
- **Cause:** The leader repeats its failed searches whenever a silent holder's state changes or the count of reachable peers grows, and
  each repetition restarted the carry timeout. Partial links cause such changes every few seconds. One inconclusive search then
  kept the cell open.
- **Fix:** Repetitions less than a carry timeout apart form a series. They restart the timeout only
  until the one that was running at the first would have ended. (Counting 60 s from the first tripled the wait.) The
  searches are still repeated, and a result, an admission or a new closing stage still restarts it.
- **Cost:** A holder that returns late in such a series has less than 60 s to supply its votes before the cell closes.
- **Test:** `test_server_that_keeps_leaving_and_returning_does_not_extend_a_search_for_ever` in
  `tests/simulation/test_carry_over.py`. With the fix alone, the seed passes. Not run on real processes.
