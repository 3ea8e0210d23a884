# api-52: parallel reads of large tallies all failed, and blocked a server

## Found

The clients tester, a model. Of 16 parallel reads of tallies with 250,000 probes, each got 503. Another server used 70 s of CPU
time, answered nothing for up to 18 s, and missed the round.

## Cause

A peer keeps three finished heights in memory. An executor's task counted as finished although its consumer had only the first
page, so the request for each further page counted the whole slice again. [api-51](api-51-lost-reads-starve-an-intact-one.md) had
corrected only the reader's side.

## Fix

A task is finished once the last page of each transfer is sent.

The script then showed a second fault: 3 of the 16 clients were disconnected while they read, because the responses exceeded 128 MiB
in sum. A tally is now encoded only once it fits beside those whose readers advance, and uploads have their own limit.

## Cost

An executor keeps its part of each tally that is being read in memory, and that of an abandoned read for 20 s.

## Test

`tests/simulation/test_large_messages.py`: `test_parallel_reads_count_each_slice_once`. Without the fix, each is counted 20 times.
`tests/runtime/test_http_server.py`: `test_tally_waits_for_an_earlier_reader_unless_that_stalls`.
