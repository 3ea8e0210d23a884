# votes-32, votes-34: the proposer forgot a silent gateway's phones too early

## Found

The reviewer of the fixes of closing, a model. A gateway was cut off from the other servers and kept answering presence. In the other case, a phone's gateway and its next one were both paused. The round closed without the phone.

## Cause

A report lasted 14 s. The isolated gateway noticed its state only from the heartbeats, and a handshake with a paused server takes a phone 15 s.

## Fix

The report of a gateway whose process has not ended lasts 30 s. That alone failed in the simulator, where the isolated gateway still granted leases after 25 s. So a gateway that has heard no peer for 15 s also refuses presence.

## Cost

If a gateway falls silent and one of its phones vanishes too, the round waits up to 30 s after its last report.
A gateway that is cut off together with another server still relies on the heartbeats, which can take longer than that. In 6 of 9 simulated cases, the round closed without the phone.
That is open, and `tests/simulation/test_silent_gateways.py` is expected to fail.

## Test

`tests/simulation/test_closing.py::test_round_waits_for_the_phone_of_a_gateway_that_is_cut_off_from_the_servers`.
