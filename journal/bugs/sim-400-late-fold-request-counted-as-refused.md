# sim-400: a late request for a fold counted as a message without authorization

## Found

Seed 2300129, which has no faults.

## Cause

A proposer repeated its request for a part of a fold. The receiver already had the next decision, with which that round expired, so the task no longer existed.
Dropping the request was right. But it was counted as `MESSAGE_REFUSED`, which a run without faults must never show.

## Fix

A tally message from a lower height is still dropped unless it is authorized, but is not counted.

## Test

The seed, in `tests/simulation/test_seeds.py`.
