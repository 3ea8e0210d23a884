# hang-183: a leader that keeps losing its disk stalls a slow carry-over

## Found

The lead developer, a model, while testing [hang-182](hang-182-crash-loop-with-an-empty-disk.md); only in the simulator. With 3 servers at 64 kbit/s, one vote needs about 20 s.
The cell's first leader started with an empty disk every 15 or 30 s, and no vote was carried over in 600 s. The code before that fix stalls too.

## Probable cause

Each new process takes the lead again, and ends before one vote is rebuilt and dispersed. That is from the status, and was not traced.

## Failed attempts

Each of the three for [hang-221](hang-221-crash-loop-of-a-proposer.md) passed this bug's test, but stalled other cases.
One of them changed only the choice of the proposer, so that role is part of the cause.

## Closed by the [ledger](../decisions/ledger.md)

A lost disk now causes a checkpoint, which moves no vote. The last case of `test_round_outlasts_a_long_carry_over` passes.
