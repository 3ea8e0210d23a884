# hang-50: a leader that reaches the phones but no other server keeps every starting peer at 503

**Found by** the tester of the core, a model.

**Symptom.** 5 servers and 10 intermittent phones; the first cell leader is cut off from the other servers. No phone was ready after 214 s.

**Cause.** A starting peer sent its `FreshnessRequest` only to the first leader that it reached. That one answers pings, so it kept the role.
The test showed the same mistake in voters: with two such servers, and votes only from phones, no other leader ever learned of a vote.

**Fix.** `FailureDetector.select_backup` names a second recipient, the n-th server after the first for n = 1, 2, 1, 3, 1, 2, 1, 4... Asking all
would connect every server to the proposer during an outage. A starting peer asks one once its leader has answered that a proposer finds no
quorum, and changes it every 8 s. A first version asked after any 8 s without a reply: 277 phones on 3 servers of 128 kbit/s were then not
ready in 90 s, in place of 45 s. A voter asks one only after its
leader has reported for 15 s that no quorum is reachable, since a slow upload must not start a second leader, and keeps it for 30 s, since a
backup leads only after 15 s of requests. On real processes, the round is final after 17 s.

**Not changed.** A join also goes to the first reachable leader only. A second route would keep a withdrawn join alive. For removals and key orders, see hang-71.

**Cost.** While no quorum exists, a starting peer and a waiting voter send each request twice.

**Test.** `test_phones_start_although_their_first_leaders_reach_no_other_server` in `tests/simulation/test_connected_quorum.py`.
