# hang-704: an incumbent that did not lead repeated its pre-vote without a pause

## Found

Simulator seed 5045, as a busy loop: one pre-vote every 3 ms, each refused by a rival in phase 1.

## Cause

The first candidate repeats a refused pre-vote at once, because the next one has a higher priority. That is so only if it leads, or has just learned the incumbent after a restart.

## Fix

In the other cases it waits, like any candidate.

## Cost

Such a peer's next pre-vote comes about 1 s later.

## Test

`tests/simulation/regressions/seed_5045.json`.
