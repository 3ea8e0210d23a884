# core-5: a forgotten checkpoint ended the round

## Found

The tester of the core, a model. The leader and the proposer were killed after the cell had closed for a checkpoint. The round was final 16 to 33 s into a straggler timeout of 300 s.

## Cause

Only their memory had the reason for closing. Their successors saw closed cells and a quorum, and tallied.

## Fix

The reason is not needed. A leader that was not told to close reports whether its closed cell lacks a running voter. A proposer that did not request the close tallies only if nobody is awaited, and otherwise begins a checkpoint after 6 s. See [the decision](../decisions/unknown-means-wait.md).

## Cost

If both are lost during a tally after the straggler timeout, the round reopens, for about 20 s by the timeouts. No format changes.

## Test

`tests/simulation/test_closing.py::test_forgotten_checkpoint_does_not_end_the_round`.
