# clients-16: a stopped phone overwrote the state of a later visit

## Found

The tester of the clients, a model, on real processes. `EmbeddedPeer.stop()` returned during a stalled handshake. A visit voted, its state was reset, and the next one sent a second vector.

## Cause

One thread did the handshake and wrote the first state. It cannot be cancelled, so it outlived the directory's lock.

## Fix

The thread only fetches. All writes happen on the event loop, which holds the lock.

## Test

`tests/clients/test_running_phone_faults.py`: `test_handshake_that_outlives_the_phone_writes_nothing`.

## Cost

The one import of a database of 0.2.0 now blocks the phone's API while it runs.
