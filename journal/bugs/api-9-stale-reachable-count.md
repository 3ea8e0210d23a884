# api-9: peers with full disks exported a healthy quorum

## Found

The clients tester, a model. The only critical alert takes the maximum over all peers, so it never fired.

## Cause

A peer that cannot write handles no timer, so its heartbeats keep their last count. The driver replaced the state and
the cause of the status, but not that count.

## Fix

A peer that cannot write, waits for its disk or is excluded reports 0 reachable peers. An absent value would not do: if
all disks are full, the alert's maximum would be empty.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_peer_that_cannot_write_serves_only_what_is_final`.
