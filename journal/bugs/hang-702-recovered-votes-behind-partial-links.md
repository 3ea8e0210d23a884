# hang-702: with lasting partial links, a round aborts again and again

- **Found by:** the simulator: seed 7100087 on `f6743ec7`, with 56 peers in 10 cells. A fully connected quorum ran, and round 4 had eight attempts in 600 s. Seed 6159 on `b31e81e8` had three timeouts with recovered batches.
- **Cause:** Polls reach a holder of a released cell through its relay, and no executor does. An abort then abandons the vote that an executor has reported. But one report is sent and forwarded at a time,
  always for the first missing vote, and the next checkpoint recovers the others again. So each vote cost one abort, and each timeout doubles the next one.
- **Directed run** (simulated; 18 servers, default timeouts): two of a cell's three holders are down, and the third reaches only its relay. With five votes, the round was not final after 900 s, and two were abandoned.
  Another 600, 1,200 and 2,400 s were due.
- **Fix:** If fewer holders have answered the executor than a vote has slices, the abort abandons all recovered votes of that cell. The run then ends after 163 s, and one with 15 servers after 418 s.
  A timeout also no longer waits for three recoveries because some other holder is down, if the poll reaches enough of the silent ones.
- **Wrong assumption:** that a holder has one fragment of each vote. A substitute has two, so this fix also abandoned intact votes, until [vote-763](vote-763-corrupt-vote-takes-its-cell-along.md).
- **Rejected:** A report that names every failed vote. Only 400 KB of votes are rebuilt at a time, which is four of full size. Ignoring the inventories of absent servers after some aborts: a holder that has really returned would be ignored too.
- **What remains:** The seed still fails with this fix applied to `f6743ec7`. It then abandons four votes at once, but a dump of its jobs shows two more causes. A failed search takes 20 to 30 s, since it tries all silent repairers,
  so that seed's timeout of 13 s ends an attempt before any report. And a partly linked voter that is a holder leaves a new vote on its own disk alone; the other holders answer, so such votes are abandoned singly.
  Even at best, a holder that the polls reach costs one whole timeout of 300 s, since its silence towards one executor proves nothing. A fetch through the relay tree would remove the cause, and was not built.
  Seed 98 without sleeping peers, on `e57ebcb2`, had five aborts in one round for this reason: one such voter's vote was recovered from two heights in turn, and is abandoned for each separately.
- **Tests:** `test_votes_of_a_holder_that_only_the_polls_reach_are_abandoned_together` in `tests/simulation/test_released_votes.py`. The test after it is expected to fail.

The other failure of that sweep, seed 7100048, wiped two of four servers around a decision that was chosen but never announced. The survivors rightly found no quorum, so the simulator's bound on faults probably counts that height as ended.
