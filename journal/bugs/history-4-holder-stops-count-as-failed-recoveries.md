# history-4, history-5: a holder's crashes made an abort give up intact votes

- **Found by:** the tester of recorded histories, a model, on real processes. [vote-410](vote-410-recovered-vote-abandoned-after-a-stop.md) and [vote-763](vote-763-corrupt-vote-takes-its-cell-along.md) had left both cases open.
- **Symptom:** A holder lost power just after each of three recoveries. The vote was then abandoned, although all holders were back long before the quorum. A fourth such stop abandoned the cell's other votes, which no executor had tried.
- **Cause:** One counter served two purposes. It ended the loop of a corrupt vote whose other holder is gone, and the loop of a holder that keeps stopping. The proposer could not tell them apart, and it counted while the round was waiting for votes anyway.
- **Fix:** The two loops have separate ends.
  - The executor knows whether it had enough fragments. After three recoveries it reports such a vote without silent sources, which gives up that vote alone.
  - Silence gives up nothing until the round has enough other votes. From the first recovery after that, the round waits one tally timeout.
- **Rejected:** A field `is_corrupt` in `InputLost`. The chain tag is a message's last element, so a new field needs a new type, and the fix would have waited for the upgrade.
  Summing the quorum ages of the aborts: that age spans the round's attempts, so the first version gave up after 75 s instead of 300 (simulated).
- **Cost:** A round whose released votes have a flapping holder can wait 300 s instead of about 45 s, with an abort for each stop. The quorum age passes from one proposer to the next through their wall clocks;
  a clock that is ahead shortens the wait, to three recoveries at least.
- **Changed tests:** The test of hang-702 allowed four aborts, which was the old counter. It now requires that one abort gives up all of that holder's votes, within the same 600 s. The unit test of vote-763 follows the new rule.
- **Tests:** `tests/simulation/test_failed_recoveries.py`.
- **Scripts:** That of history-5 was ported: its last phones vote before the servers, since the recovered votes now complete the quorum before them.
