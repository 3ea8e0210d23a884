# vote-9: a phone that reads a tally misses the next round

**Found by** the tester of large networks, a model.

**Symptom.** With 90 servers, a tally read opened over 32 connections. The next round closed without the phone.

**Cause.** The transport closed the longest idle links, including that to the leader. The protocol saw no failure, and so did not dial again.

**Fix.** That of vote-4: the leader waits 16 s for a voter that it has heard before, and the voter pings it after its next heartbeat.
Exempting the leader's link from eviction would have covered only this trigger.

**Cost.** See vote-4.

**Test.** `test_voter_whose_tally_read_has_evicted_its_link_is_waited_for` in `tests/simulation/test_running_voters.py`.
