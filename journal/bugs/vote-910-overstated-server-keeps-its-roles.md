# vote-910: an overstated server lost its votes, and kept its roles

## Found

The helper for stragglers, by letting the slow voters of `slow_last_voter` be servers. With one server of 128 kbit/s that the roster lists with 5,000, every simulated round took 18 to 65 s, and five of nine missed that running server.

## Cause

As a delegate and a relay, it sent at the registered rate. Its announcement waited behind up to 40 s of data, so the cell closed without it. Only a vote reports a measured rate, so the next layout was the same.
On real peers, the same data also kept its measurement from ending.

## Fix

After three slow samples, the peer declines that work and paces by the measured rate. It reports the rate after five, also if its vote is admitted by then. [The options and figures](../decisions/stragglers.md#an-overstated-server).

## Test

`tests/simulation/test_overstated_uplinks.py`, and the last three tests of `tests/protocol/test_uplink_meter.py`.
