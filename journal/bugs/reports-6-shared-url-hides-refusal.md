# reports-6: one URL for all gateways hid a permanent error

## Found

The tester who tried public bug reports of other systems, a model, on real processes. A removed phone reported a timeout, not `revoked`.

## Cause

A refusal needed two different URLs, unless the list had one entry.

## Fix

Two refusals from a URL that several entries share count as those of two servers.

## Test

`tests/clients/test_addresses.py`: `test_refusal_behind_one_url_is_reported`, in Python and Java.

## Cost

None.
