# design-9: a broken invariant left no reason, and failed no simulation

## Found

The reviewer of the design, a model, by reading.

## Cause

Four places discarded an error for which no connection could be closed: a peer's own, early or tunneled message, a message whose signatures were verified in steps, a refused proposal, and a fold with a wrong digest. A builder and a checker that disagree would have stalled the network with empty logs.

## Fix

Each calls `Outbox.report_violation`. The runtime logs `invariant_violated` with the reason, under the rate limit of warnings. The simulator fails the run, unless the peer is on another chain. A test that causes a violation replaces `Hooks.on_violation`.

## Cost

None in a correct run.

## Test

`tests/simulation/test_validation.py::test_invalid_message_of_the_peer_itself_fails_the_simulation`, and the reasons that the tests of a refused `Final`, a wrong fold and an unsigned change now assert.
