# api-4: an embedded peer died once the main thread had returned

## Found

The clients tester, a model. The first tally read raised `cannot schedule new futures after interpreter shutdown`.

## Cause

`asyncio.to_thread` uses a `ThreadPoolExecutor`, which refuses work as soon as the main thread has ended, even while
other threads run.

## Fix

`run_in_thread` starts a daemon thread. The tally's encoder, the check of signatures and the resolver, which had its own
copy of this logic, use it.

## Cost

None expected; not measured.

## Test

`tests/operations/test_embedding_concurrency.py`: `test_tally_is_read_after_the_main_thread_has_returned`.
