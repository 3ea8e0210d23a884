# learn-55: a checkpoint could not be saved under a native application's signal handler

## Found

The clients tester, a model, installed a SIGTERM handler before Python started. `TrainingLoop` raised `TypeError`.

## Cause

Python reports such a handler as None, which `_replace_handlers` passed back to `signal.signal`.

## Fix

That signal is left alone. A tester then showed that a handler from after Python's start looks like `SIG_DFL`, and was lost, so only
Python's own handlers are deferred. A native SIGINT handler that hides behind Python's default one is still replaced. The file is still replaced atomically.

## Test

`tests/runtime/test_files.py`: `test_file_is_replaced_under_the_signal_handler_of_a_native_host`.
