# ops-54: `peer run` could ignore a SIGTERM during its start

## Found

A tester of the progress fixes, a model: 3 of 884 signals within 0.6 s of the start.

## Cause

The handler raises KeyboardInterrupt, which Python discards inside a weakref's callback, as in an import.

## Fix

The handler also records the signal, and the peer reads that record once its event loop has its own handlers.

The clients tester then found the same loss in `learn train`, for 5 of 900 signals. Every command now repeats a signal to itself
until it has exited. A check after each import was rejected: finalizers run at any time.
`defer_interruption` also dropped a signal if its block raised.

## Test

`tests/runtime/test_process.py`: `test_signal_whose_exception_is_discarded_at_the_start_stops_the_peer`, and `tests/runtime/test_signals.py`.
