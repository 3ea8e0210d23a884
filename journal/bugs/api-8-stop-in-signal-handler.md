# api-8: `stop()` deadlocked in a signal handler

## Found

The clients tester, a model. A SIGTERM during `start()` left the process hanging, with its directory locked.

## Cause

The handler waited for a lock that the interrupted `start()` held. The same holds for any lock that the peer's thread
needs in order to end: that of a `Future`, and that of the application's log handler, if the signal interrupts a logging
call.

## Fix

`stop()` takes no lock, and the threads communicate through attributes that the waiting one polls. Another thread passes
the peer's log records to the application's handlers, so a blocked handler cannot block the peer.

## Cost

One more thread. `stop()` waits up to 2 s for blocked log handlers, and records beyond 10,000 queued ones are dropped.

## Test

`tests/operations/test_embedding_concurrency.py`: `test_signal_handler_stops_a_peer_that_is_starting` and
`test_signal_handler_stops_the_peer_during_a_logging_call`.

## Attempts and wrong guesses

A reentrant lock alone would pass the original case, but not a signal that arrives while the main thread holds the lock
of the future or of a log handler.
