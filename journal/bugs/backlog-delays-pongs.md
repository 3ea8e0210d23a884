# A delegate's backlog delayed its pongs, and its voters uploaded again

**Found by** a model developer, in the simulator, with 95% of the peers behind NAT.

**Symptom.** With 600 peers, the first round's cell closed 50.7 s after the last submit. Most votes were uploaded and dispersed three to five times.

**Cause.** The pacing counted a message with at most one initial window, so that TCP would pace a large fragment by itself. But a backlog joins many small
fragments into messages of up to 1 MB. The uplink then queued for seconds, pongs came late, and each voter hedged to another delegate.

**Fix.** A paced message ends at the initial window, and only the excess of its last fragment is not counted. A backlog gets the short burst.
The cell closed after 10.9 s, the lease of a voter that had vanished ([figures](../decisions/dispersal.md#a-backlog-defeated-the-pacing)).

**Test.** `test_backlog_of_small_votes_queues_for_less_than_a_round_trip`.
