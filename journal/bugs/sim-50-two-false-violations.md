# sim-50: two checks of the simulator refused correct runs

## Found

A search of new seeds: 500185 (`durability`) and 502872 (`refusal`).

## Cause

- A holder's fsync took 17 s. Meanwhile it found that an injected corrupt fragment was undecodable, and discarded it, so its queued receipt named a
  fragment that no commit had. That equals a discard just after the fsync.
- A voter without its disk had a second vector pending, and an attempt admitted its first. After an abort it rightly refused the second, but the check
  looked for the first only at the new height.

## Fix

The first check exempts exactly the injected fragments. The second also looks at the round's aborted attempts.

## Test

Both seeds are in `tests/simulation/test_seeds.py`. They failed before the change and passed after it, on commit 4891163.
