# api-5: a peer without a free descriptor exited at its first tally read

## Found

The clients tester, a model. Idle connections had used up the limit of 1,024 descriptors.

## Cause

`numpy.savez` imports `zipfile` at its first call, and the resulting `OSError` was fatal, as in api-1.

## Fix

`npz.py` imports `zipfile`. A comparison of `sys.modules` before and after three rounds with reads of labels, tallies,
members and attendance showed no other late import. `/metrics` has one, and answers 503.

## Cost

Every peer imports `zipfile` at its start.

## Test

`tests/runtime/test_api_failures.py`: `test_first_tally_read_needs_no_file_descriptor`.
