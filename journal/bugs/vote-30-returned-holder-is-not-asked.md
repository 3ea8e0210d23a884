# vote-30: votes are not carried over although a holder with a full copy has returned

**Found by** the core tester, a model.

**Symptom.** All 3 holders of a cell were killed, and one returned 25 s after the abort. Its votes were never carried over.

**Cause.** Each repeated search failed at once on a stale suspicion, in the call that sent the first ping. The request also made the
searcher adopt the abort's list of unreachable peers.

**Fix.** A search waits for the answer to that ping (`is_source_silent`), and adopts no suspicion. The leader watches the silent holders, and
repeats the search when one returns; see vote-1.

**Cost.** The leader pings those holders while a search lacks them.

**Test.** `test_vote_is_carried_over_when_one_holder_returns_long_after_the_abort` in `tests/simulation/test_carry_over.py`.
