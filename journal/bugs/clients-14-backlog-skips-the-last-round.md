# clients-14: after a recovery, `backlog` skipped the last final round

## Found

The tester of the clients, a model, on real processes. A phone had skipped round 1 and held round 2, which was replaced. It never got round 1.

## Cause

It took the round before the replaced one as held.

## Fix

It continues from the last round whose hash it has stored. A state of 0.3.0 has no such hashes until its next result.

## Test

`tests/clients/test_replaced_rounds.py`, in Python and Java: `test_backlog_delivers_a_skipped_round_that_is_the_last_one_again`.

## Cost

None.
