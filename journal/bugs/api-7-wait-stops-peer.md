# api-7: `wait_until_ready` stopped a peer that another thread was starting

## Found

The clients tester, a model. `start()` returned normally, and the peer was stopped.

## Cause

`wait_until_ready` called `stop()` to get the peer's error. It saw no running thread, then waited for the lock of
`start()`.

## Fix

It only reads the state of the current run. `stop()` still raises the error, once.

## Cost

None expected; not measured.

## Test

`tests/operations/test_embedding_concurrency.py`: `test_wait_does_not_stop_a_peer_that_another_thread_starts`.
