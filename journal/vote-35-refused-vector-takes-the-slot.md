# vote-35: a refused vector replaced the acknowledged one after an abort

## Found

The core tester, a model. A phone lost its disk, and its second vector got 409. While its cell's holders were down, a
repeat got 200.

## Cause

After the abort, the voter dropped the displaced vector, and then accepted any. The leader found the slot free, since
the abort's poll had excused the holders.

## Fix

A voter without a saved vote refuses every vector but the one that its own rows name as admitted in an earlier
attempt.

## Cost

If the first vector is lost with both its voter's disk and its holders, only that same vector can be submitted again
in the round.

## Test

`tests/simulation/test_repeated_votes.py`:
`test_refused_vector_stays_refused_while_the_acknowledged_one_is_unreachable`.
