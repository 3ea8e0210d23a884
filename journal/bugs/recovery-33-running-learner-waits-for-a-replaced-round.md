# recovery-33: a running learner waited for a round that needed its own vote

## Found

The tester of the recovery fixes, a model, on real processes. A recovery opened round 2 again, which two running learners had learned. They neither voted nor stopped, and the round had no quorum without them.

## Cause

Only a learner that loaded its checkpoint took a round that is not final for a mismatch. A running one retried for up to 7 days.

## Fix

Whenever a request finds a round not final, the loop asks for the status. If a ready peer has no decision of the checkpoint's round, before and after a wait of 30 s for it, the loop raises `ChainMismatchError`. A round that awaits confirmations, and a peer that is catching up, are still waited for.

The check is in the retry loop, not before the vote: the learner can also be waiting for the previous labels.

## Test

`tests/learning/test_loop_recovery.py`: `test_running_loop_stops_if_a_recovery_has_opened_its_last_round`, and the test after it.

## Cost

One status request for each request that finds its round not final, which is one in 30 s during an open round.
