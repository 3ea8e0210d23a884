# api-6: parallel tally reads got 503 at once

## Found

The clients, history, membership and storage testers, models. A fifth to a half of the reads of 8 threads failed on a
healthy network.

## Cause

The route read the tally a second time under the encoder's lock. Only three finished heights stay loaded, so other reads
had unloaded it by then.

## Fix

The route keeps the tally that it has fetched. Its rows are a view of the height's arrays.

## Cost

A request that waits for the encoder holds its row offsets, 8 bytes a probe, and keeps its round's tally in memory.

## Test

`tests/runtime/test_api_failures.py`: `test_parallel_reads_of_many_tallies_all_succeed`.
