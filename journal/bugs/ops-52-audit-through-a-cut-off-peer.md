# ops-52: `audit` failed a correct network whose first peer was cut off

## Found

The operator tester, a model, dropped the packets of peer 0 of 7.

## Cause

The tally was read only through the first peer that had the round's record.

## Fix

Up to three peers are asked in turn. After a failure, those that report no quorum by then are skipped. The first version read the statuses once,
and a tester broke it with three peers that had just been cut off.

## Cost

An audit of an unavailable tally takes up to three timeouts.

## Test

`tests/test_audit.py`: `test_tally_is_read_through_a_peer_that_is_not_cut_off`.
