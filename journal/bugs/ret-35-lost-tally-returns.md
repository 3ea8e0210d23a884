# ret-35: a lost tally that a backup brought back was never repaired

## Found

The tester of server replacement, a model. The status still called it lost, and the next disk replacement lost it for
good.

## Cause

A proof of loss was kept until a server began to leave.

## Fix

The search is repeated when a restarted holder asks for its cell's log, and when a decision lists a further server. A
server of another cell that restarts between two decisions causes neither.

## Cost

While a tally is lost, each such event costs one search.

## Test

`tests/simulation/test_lost_rounds.py`: `test_lost_tally_is_repaired_once_a_backup_brings_it_back`.
