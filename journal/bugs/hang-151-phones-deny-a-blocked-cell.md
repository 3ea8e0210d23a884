# hang-151: waiting phones kept a cell without a quorum of holders from being aborted

- **Found by:** a tester of the fixes, a model, as a lead. A developer, a model, traced it on real processes.
- **Symptom:** One of 5 servers and all 7 always-on phones were connected, after two minutes without a stable quorum. The attempt was not aborted in the
  next 8 minutes. The status said "0 of 18 peers have voted", with 4 votes acknowledged and 10 pending.
- **Cause:** A voter whose leader stays blocked asks backups, and at last leads itself. Holders ignore the ballots of an outbound-only peer. So one that
  reaches any holder never has all replies, and reported every 8 s that the cell is not blocked. Each report replaced that of the real leader, and
  restarted the timeout of the abort. The stall needs such reports at most a few seconds apart, and a quorum that depends on offline voters, since a
  quorum of blocked voters is a cause to abort by itself.
- **Fix:** An outbound-only leader reports only that it is blocked, and once when that ends. It still answers a proposer that asks it.
  On real processes, with four servers killed and one phone paused for 3 minutes, the round was final 26 and 29 s after the pause. Without the fix,
  neither run was final after 120 s.
- **Cost:** None is known. Waiting phones send fewer reports.
- **Test:** `test_waiting_outbound_only_voters_do_not_prevent_the_abort_of_a_blocked_cell` in `tests/simulation/test_aborts.py`. Versions without
  offline voters passed on the old code.
