# record-2: a running phone answered 202 for a vector that it had refused

## Found

The tester who checks recorded requests, a model, on real processes without a fault. A second vector got 409 `already_voted`, then 202 while the round was being confirmed, and then 409 again.

## Cause

Between a round's result and its `Participation`, the phone called every vector without a receipt pending. It used neither the result's attempt nor its own earlier refusal.

## Fix

A receipt of the result's attempt shows which vector is counted, so any other one is refused at once, also after a restart. For a round with an abort, the phone remembers its last 1,000 refusals in memory.

## Test

`tests/clients/test_running_phone_faults.py`: `test_refused_vector_stays_refused_until_the_participation_arrives`.

## Cost

None. A phone that restarts in a round with an abort, and has no receipt of the last attempt, still says 202 until the `Participation`; it cannot know better.
