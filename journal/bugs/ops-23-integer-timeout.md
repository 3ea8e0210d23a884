# ops-23: an integer `straggler_timeout_seconds` was said to change the genesis digest

## Found

The journal admitted it (`flaky-tests.md`).

## Cause

The note predates `HashedRecord`. A decoded genesis now keeps its bytes, and the digest covers those.

## Fix

None was needed: it does not reproduce on `229189c` either.

## Test

`tests/protocol/test_genesis_digest.py` keeps it so.
