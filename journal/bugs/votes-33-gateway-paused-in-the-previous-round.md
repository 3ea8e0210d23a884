# votes-33: a gateway that fell silent in one round cost its phones the next

## Found

The reviewer of the fixes of closing, a model. The phone had voted, its gateway was paused, and the next round closed 2 s after its quorum.

## Cause

A phone that has voted is in no report, and gives up its held request only after 24 s. The proposer did not await a gateway that the last `Final` lists as absent.

## Fix

A silent gateway without a report is awaited until 30 s after the proposer last heard it, also across a `Final`.

## Cost

In a network with phones, no later height closes within 30 s of a listed gateway's power loss, unless all phones have voted. A new proposer that has not heard that gateway lately lacks the time, and does not wait.

## Test

`tests/simulation/test_closing.py::test_round_waits_for_the_phone_of_a_gateway_that_was_paused_in_the_previous_round`.
