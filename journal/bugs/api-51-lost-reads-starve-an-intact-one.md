# api-51: reads of lost tallies starved the read of an intact one

## Found

The tester of progress, a model. While twelve clients polled tallies whose base labels were lost, an intact tally on the
same peer took 15 s, or answered 503 `unavailable`.

## Cause

A peer keeps three finished heights in memory. Each poll of a read without base labels loaded its height again, which
unloaded the height of the intact read between its last input and its client's next poll. So it was computed again and again.

## Fix

A read is finished only once its result has been returned. That also covers other loads, such as those of repair.

## Cost

The result of an abandoned read stays in memory until its demand expires, after 20 s, as an unfinished one does.

## Test

`tests/simulation/test_retention.py`: `test_finished_read_is_not_unloaded_before_its_client_polls`.
