# history-1, gateway-4: a new proposer closed the round without a running phone

## Found

The checker of recorded histories and the tester of the gateways, both models. After the proposer was paused or restarted, a phone that voted 20 s into a timeout of 30 s got `round_closed`.
One random run showed the same after a checkpoint, without a script.

## Cause

The proposer kept the gateways' lists of running phones in memory, for one height, and took a missing list for an empty one. The gateways told only the first two candidates, which could be the same peer twice, and ignored an elected third.
A list also expired 10 s after it was sent, although the gateway could have renewed a phone's lease 4 s later.

## Fix

Gateways report to two distinct peers, beginning with the incumbent, and to any peer that asks. From cluster version 8 they also report an empty list, and a proposer asks for the lists and waits for them, at most 10 s. A list lasts 14 s, or [30 s](votes-32-isolated-gateway-grants-leases.md) if its gateway is silent. See [the decision](../decisions/unknown-means-wait.md).

## Cost

A request and an answer for each listed gateway every 8 s while a round has votes. If a gateway fails during a round, a later height of that round closes no earlier than 10 s after its first report of a vote.
At cluster version 7, only the choice of the recipients and the lifetime are fixed.

## Test

`tests/simulation/test_closing.py::test_later_proposer_waits_for_a_running_phone`, and `test_round_waits_for_a_phone_whose_gateway_is_lost_at_a_checkpoint`, which reproduces the case of the checkpoint.
