# min-163: a phone that a round's decision registered was ready before it had confirmed that round

## Found

The tester of sleeping fleets, a model, on real processes. A `Final` registered 12 phones, which were stopped once they were `ready` and had got `round_closed`.
They had raised the majority from 11 to 17, and added at most one confirmation.

## Cause

A phone waited for a server to store its confirmation only if the decision could be older than its process. The decision that registers a process never is.

## Fix

It waits unless it was ready before it received the decision. Such a phone stays ready, since it would otherwise answer 503 after every decision; the manual now says
that `ready` proves a confirmation only if the phone became ready after the decision. No other attempt was made.

## Test

`tests/simulation/test_confirmations.py`: `test_phone_that_the_final_decision_registers_is_ready_only_after_its_confirmation`.

## Cost

Such a phone is ready one poll of the acceptors later.
