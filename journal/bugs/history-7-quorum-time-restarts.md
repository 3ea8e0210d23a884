# history-7: `quorum_time` restarted with the proposer

## Found

The checker of recorded histories, a model. After a restart 20 s past the quorum, the record's time was 20 s late, and the round lasted 50 s instead of 30.

## Cause

Only a round with a participation target stored and announced that time.

## Fix

Every round does. The straggler timeout does not use it, since a wrong clock would then cost votes: a successor counts from the moment at which it heard the announcement, by its own clock.

## Cost

One row on each server in each round. Its fsync follows 2 s later, unless another commit comes first. A proposer that has restarted itself has the right `quorum_time`, but waits a whole straggler timeout again.
If the proposer fails before any server has heard of the quorum, the record has the time at which its successor saw it.

## Test

`tests/simulation/test_closing.py::test_quorum_time_outlives_the_proposer`.
