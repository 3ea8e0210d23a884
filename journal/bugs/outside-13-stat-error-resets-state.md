# outside-13: one I/O error reset a phone's state

## Found

The reviewer of assumptions about outside software, a model, on real processes. On Python 3.14, the phone then sent a second vector.

## Cause

From 3.14, `Path.exists` returns False for every error.

## Fix

`is_existing_path` raises all errors but a missing file. It replaces `exists` where absence leads to a new file or a default: in the phone, the gateway authority, the operator's ledgers and a learner's checkpoint. The label archive no longer lists its files with `glob`, which hides errors in every version.

## Test

`tests/clients/test_stored_state.py`: `test_io_error_does_not_reset_the_state`.

## Cost

None.
