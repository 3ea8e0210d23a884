# hang-64: a voter stays with a leader that reaches too few holders

- **Found by:** a search of new simulator seeds (700755). A developer, a model, traced it.
- **Symptom:** With partial links outside a connected quorum, a round lacked one vote for 600 s.
- **Cause:** That phone missed the cell's first leader. The second reached the first and two phones, so neither its log nor
  its reports got anywhere. A voter asks a backup only while its leader reports no quorum of the fleet. This leader was its
  own proposer, and counted the peers that the first leader reached.
- **Fix:** `RoundStatus` says whether its sender reaches too few holders. The voter then asks a backup too.
  A new backup's first report can repeat the blocked leader's suspicions, which lowered the reported count of reachable
  peers for 2 s. So that count now takes the union of overlapping reports also above the quorum.
- **Cost:** One byte in each progress report. If a cell stays blocked for 15 s, its waiting voters also ask a backup.
- **Test:** `test_voter_leaves_a_blocked_leader_that_reports_a_reachable_quorum` in
  `tests/simulation/test_unreachable_holders.py`. The seed was not run with the fix, nor were real processes.
