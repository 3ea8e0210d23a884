# vote-7: a phone with an intact disk gets 202 for ever for a counted vote

**Found by** the membership tester and the storage tester, both models.

**Symptom.** A phone stopped at its acknowledgement. After the round had expired and the servers had been replaced, a repeat got 202.

**Cause.** The row with the admitted id only joined the next commit, which never came. The servers' ids of expired rounds were
not copied by repair or by the handover.

**Fix.** The acknowledgement waits for the fsync of that row, so the phone needs no other peer. Repair now also copies the ids.

A vector that an aborted attempt had acknowledged got 202 or `round_closed`, against the promise of the same answer for ever. In the open round,
a repeat still waits for the next attempt, since a client stops its phone at the answer. At its timeout, or once the round is final without the
vector, it gets 200 with the aborted attempt, which the record lists as such.

**Cost.** One more fsync before each acknowledgement.

**Tests.** `test_acknowledgement_survives_a_stop_and_the_loss_of_every_other_copy` and
`test_acknowledgement_is_repeated_although_the_abort_has_lost_the_vote` in `tests/simulation/test_repeated_votes.py`.
