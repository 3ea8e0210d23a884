# retest12-2: a leader that falls silent just before the straggler timeout costs a phone its round

- **Status:** Open. It breaks the promise that a lost leader does not cost a running voter its round.
- **Found by:** a tester, a model, on real processes: 21 servers in cells of 7, with the leader paused at 27 or 29 s of 30 s. The tester reports it of 0.3.0 too. One cell of 7 servers passed, and so did a vote at 24 s.
- **Symptom:** The phone runs and votes in time, but gets `round_closed` at 32 s. The round's tally omits the vote.
- **Cause:** The gateway announces the vote to one leader, until it suspects that one. The proposer waits only 2 s more for a running phone, and a successor's wait after a takeover covers only always-on voters.
  In the simulator's trace, the only `PhoneAdmitRequest` goes to the lost leader at 29.0 s. The successor reports at 31.2 s, the proposer forces the close at 32.3 s, and the cell is closed at 32.4 s.
- **Extent in the simulator (one seed):** A phone's vote is omitted 0.3, 1, 2 and 3 s before the timeout. It is counted 5 s before it, or if the leader's process ends.
  A server's vote is counted at all five times. That server was a holder of its cell; no other always-on voter was tried.
- **A second case:** The tester got the same answer with a cut link between the leader and one holder, while other holders paused for 7 s. It has no test, and its cause is not confirmed.
- **A fix that was tried, and not merged:** The proposer waits up to 30 s for a phone whose upload a gateway reports, but `_handle_vote` in `roles/gateway/routes.py` calls `record_upload` only for an incomplete payload.
  With that call for a complete payload too, the test passes, as do 8 of 8 simulator runs and the tester's script at 27 and 29 s (one run each).
  An interrupted run of `tests/gateway` finished 237 of 292 tests, and only this strict mark failed. No time remained for the other suites, the second case, or the cost in messages.
  By reading, the report expires 10 s after the vote's last bytes, and a refused vote would also extend the wait.
- **Wrong guess:** A first script sent presences 9 s apart, so the phone's lease expired, and the cell closed before the timeout.
- **Test:** `test_round_counts_the_timely_vote_of_a_phone` in `tests/gateway/test_late_vote_with_lost_leader.py` is expected to fail. Its two controls and the test of a server pass.
