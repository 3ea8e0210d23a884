# retest-43: wiped servers stayed `catching_up` in an idle network

- **Found by:** a tester of this round's fixes, a model, on real processes; 0.3.0 has it too.
- **Symptom:** One of three servers missed a round, and the other two were then wiped. With all links up, those two were not ready for 970 s (simulated), unless a vote came, which waited 31 s.
- **Cause:** The first server had no role, and became the proposer if it ran 1 or 2 s before the others. The outbound-only peers reached the holders, so it took the blocked cell for a [split](hang-42-holder-without-servers.md), and waited for the other side to decide.
  A pause is not needed: a restart does the same.
- **Fix:** That timeout does not apply if a blocked cell would lack a quorum even with the replies of all its silent holders. Wiped holders then block it on every side. The servers are ready after 11 to 13 s (simulated).
- **Rejected, by reading:** Ruling out a split whenever the poll reaches all holders. A poll can reach them through a relay during a real split, and one stopped holder would bring the stall back.
- **Cost:** If a split and such a loss coincide, the side without a role can abort as early as the other one.
- **Test:** `tests/simulation/test_wiped_holders.py`; three of its four cases fail without the fix.
