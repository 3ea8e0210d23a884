# ops-22: two demos could choose one port

## Found

The journal admitted it (`flaky-tests.md`).

## Cause

A port was free when it was chosen, and nothing held it until its peer listened.

## Fix

A demo takes ports in blocks, and holds a UDP socket on the first port of each block until it ends.

## Cost

None expected; not measured.

## Test

`tests/demo/test_demo.py`: `test_two_demos_never_get_the_same_port`.
