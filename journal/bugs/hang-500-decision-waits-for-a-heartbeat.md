# hang-500: a peer learned of a decision only from its next heartbeat

## Found

Once in 34 simulated rounds with 10% dropouts, and not traced at the time. With the dropouts placed around the proposal, it appeared in 2 of 8 rounds of 300 peers:
one peer got the labels 5.4 s after the proposal, and another 7.1 s.

## Cause

Both had received a part of the proposal. Their parent and their standby parent then fell silent, and neither a delegate nor a leader told them. A peer whose
vote is admitted waits for nothing, so it sent nothing until its heartbeat, and then needed 4 s to suspect its parent.

## Fix

A peer that has seen the start of a proposal, and for 2 s neither a further chunk nor a decision, pings its cell's leader. It pings a worker after 4 s and another after 8 s.
A large proposal or a slow link lengthens the first wait. A peer that has seen nothing of the proposal still needs its heartbeat, if all of its informants are lost.

## Cost

Three pings for each peer while a proposal is blocked.

## Test

`tests/simulation/test_lost_relays.py`: `test_peer_whose_informants_are_all_lost_asks_for_the_decision_before_its_heartbeat`.
