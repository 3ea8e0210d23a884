# reports-1: an accepted URL disconnected phones

## Found

The tester who tried public bug reports of other systems, a model, on real processes. A trailing dot failed in Python, and a carriage return in Java.

## Cause

The normalized host was checked and certified, but the URL was published as typed.

## Fix

Each request's URL is rebuilt from its normalized parts, also when an old request is read. A path with characters outside RFC 3986 is refused. The Python phone ignores a trailing dot in lists that have one already.

## Test

`tests/gateway/test_published_addresses.py`: `test_request_has_the_normalized_url`.

## Cost

None.
