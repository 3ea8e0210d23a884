# hang-132: a tally that needs over 300 s was aborted in every attempt

## Found

The tester of the core, a model, on real processes and with no fault: two cells, 148 random votes, and servers with 96 kbit/s.
One count took 306 s to send. Three attempts in a row were aborted.

## Cause

The limit for a tally was fixed, and each attempt starts the tally again.

## Fix

The limit doubles for each abort of the round that it has caused (`tally_timeout.py`). Other aborts leave it unchanged, so that many joins do not disable it.

Extending it while pages arrive would avoid even the first abort. But the proposer does not see the transfers between other executors, and that would need new reports.

## Cost

Such a round still pays one abort for each doubling.

## Test

`tests/simulation/test_slow_tally.py`. It delays the results: a version with thin links took 100 s, and had only one abort even without the fix.
