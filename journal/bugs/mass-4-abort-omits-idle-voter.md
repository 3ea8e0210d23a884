# mass-4: an abort listed a running voter as absent

## Found

The tester of mass dropouts, a model, in 4 of 24 networks. An idle outbound-only voter was looking for a relay parent during the abort's poll, and the next attempt closed 2.3 s after its quorum.

## Cause

A `Final` lists a peer as absent after its cell has waited for it. An abort and a checkpoint do so after one poll, and the leaders trusted both alike.

## Fix

A leader awaits an outbound-only voter that is absent only since such a decision for 16 s, the time in which an idle voter checks its connection and dials. If it has heard that voter during the attempt, its own knowledge applies instead.

## Cost

After an abort in which outbound-only voters have really vanished, the round is final no earlier than 16 s after that abort.

## Test

`tests/simulation/test_closing.py::test_round_waits_for_a_voter_that_one_poll_has_missed`.
