# vote-400: a holder confirmed a fragment that it had erased before its fsync

## Found

Seed 2200140, soon after votes were first erased by a recorded sum.

## Cause

A paused holder resumed with a queue of fragments and receipt requests, and then caught up. One commit held the new fragment row, the later decisions,
and the erasure that they allowed, so the row never reached the disk. The receipt was sent after that commit anyway. The round was already final, so no result was at risk.

## Fix

A holder sends no receipt for a height whose decision it has.

## Test

`tests/simulation/test_late_receipts.py`
