# hang-130: phones that keep joining aborted every attempt before its carry-over ended

Superseded by [the ledger](../decisions/ledger.md).

## Found

The tester of the core, a model, on real processes and with no fault. Three servers had 256 kbit/s, and a new phone joined every 15 s.
An abort reset the count every 70 s. The status showed 4 of 81 votes while 55 had been acknowledged.

## Cause

A membership change aborted an attempt that was below its quorum after 60 s. Each attempt disperses the earlier votes again, so it never
reached the quorum if that took longer than the gap between joins plus 66 s.

## Fix

A poll now reports whether a cell leader is searching for a vote or dispersing one again (`HandoverEvidence.is_carrying`). Joins and removals wait until
none does. A key order does not wait, since a revocation is urgent and the operator issues few.

Restarting the delay at each admission would have needed no field. But votes that trickle in for hours would then block every join.

The first version failed `test_new_contact_does_not_restart_the_delay_of_a_join`: it also waited for running peers that had never voted,
and any carry-over postponed the abort to a poll 8 s later. Now only one that outlasts the abort's 6 s does.

Its tester, a model, then blocked all joins and removals with a server that reached only the proposer. That server led its cell, could never
commit, and reported a carry-over for ever. A blocked leader now reports none: `test_leader_that_cannot_commit_delays_no_membership_change`.

## Cost

A joining phone must stay awake until the carry-over has ended. Continuous joins still make the servers disperse the same votes repeatedly.

## Test

`tests/simulation/test_slow_carry_over.py`: `test_repeated_membership_changes_do_not_restart_a_carry_over`.
