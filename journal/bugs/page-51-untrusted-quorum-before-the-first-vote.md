# page-51: a stall without a trusted quorum needed "no action"

## Found

The clients tester, a model. Between rounds, 2 of 5 servers stopped and a third lost its disk. No phone became ready, yet
the ready servers and their dashboard reported a usual wait for intermittent peers.

## Cause

The proposer's reason travelled only in `Progress`, which it sends after the first vote. The stall prevented that vote.

## Fix

The root of the heartbeat tree is the proposer, and its replies now carry the reason. A peer without a `Progress` reports
it as `no_quorum`. An idle proposer does not poll again when a cut heals, so it omits the reason while the heartbeats show
an acceptor that its poll lacked.

Sending `Progress` before the first vote was rejected by reading: its receivers take it for evidence of a vote.

## Cost

One string in `HeartbeatReply`, empty except in this stall. It needs one heartbeat for each level of the tree.

## Test

`tests/simulation/test_status.py`: `test_untrusted_quorum_is_reported_before_the_first_vote`.
