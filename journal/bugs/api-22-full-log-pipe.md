# api-22: a peer whose stderr pipe was full stopped answering

## Found

The clients tester, a model. It had no script.

## Cause

The event loop wrote its log lines itself, and blocked.

## Fix

A line is dropped unless stderr is writable.

## Cost

One `select` for each line.

## Test

`tests/runtime/test_api_failures.py`: `test_peer_answers_while_nobody_reads_its_log`.

## Attempts and wrong guesses

A writer thread was rejected: blocked in a write, it holds the handler's lock, for which `logging.shutdown` waits at the
exit.
