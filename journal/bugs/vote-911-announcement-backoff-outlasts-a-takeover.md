# vote-911: the backoff of an announcement outlasted a new leader's wait

## Found

An existing test failed once early leases had shifted its timers. It loses every announcement for 6.8 s from the loss of the leader, shortly before the straggler timeout.

## Cause

A new leader waits 10 s for votes that only its predecessor has heard of. A voter repeats its announcement after 4 and 12 s. The test had passed because the second one left just after the loss.

## Fix

A voter announces its vote again, and restarts its backoff, when it first hears that the cell is sealed.

## Test

`tests/simulation/test_closing.py::test_new_leader_waits_for_a_vote_that_only_its_predecessor_has_heard_of`, unchanged.
