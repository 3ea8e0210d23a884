# reports-5: deleting a damaged state disconnected a Java phone

## Found

The tester who tried public bug reports of other systems, a model, on real processes. The shipped list had a TLS authority that was replaced since.

## Cause

The state had the only copy of the newest list.

## Fix

A second file has a copy, which supplies fallback addresses: see [the decision](../decisions/fallback-addresses.md).

## Test

`tests/clients/test_addresses.py`: `test_phone_that_has_lost_its_state_finds_the_newest_addresses`.

## Cost

One file, written once for each list.
