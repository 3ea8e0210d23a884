# votes-32, votes-34: the proposer forgot a silent gateway's phones too early

## Found

The reviewer of the fixes of closing, a model. A gateway was cut off from the other servers and kept answering presence. In the other case, a phone's gateway and its next one were both paused. The round closed without the phone.

## Cause

A report lasted 14 s. The isolated gateway noticed its state only from the heartbeats, and a handshake with a paused server takes a phone 15 s.

## Fix

The report of a gateway whose process has not ended at first lasted 30 s. That alone failed in the simulator, where the isolated gateway still granted leases after 25 s. So a gateway that has heard no peer for 15 s also refuses presence.

A gateway that is cut off together with another peer still hears that one, and relies on the heartbeats. Its phone reached the quorum's side after 27 to 64 s (19 simulated cuts of 9 servers),
since a new root counts its silent children for 30 s. So the proposer now awaits a silent gateway's phones for 90 s, also in a later round.

| other option | verdict |
| --- | --- |
| Refuse presence unless a majority of the listed servers was heard | It would refuse at every gateway that works through the tunnel. |
| Collect a certificate every 10 s as a probe | Exact, but about 6,500 messages an hour for each of 9 gateways (calculated), twice the budget of a quiet round. |
| A new root pings its silent children | It helps only for leaves, and risks false reports of a missing quorum in every network. |

## Cost

For 90 s after a gateway has fallen silent, a round that lacks a phone's vote waits for its straggler timeout; before, that held for 30 s. If that gateway's last report named the phone, the round waits up to 30 s beyond the timeout.
A gateway whose process has ended, a round in which all phones have voted, and a network without phones wait no longer than before.

## Test

`tests/simulation/test_closing.py::test_round_waits_for_the_phone_of_a_gateway_that_is_cut_off_from_the_servers`, and `tests/simulation/test_silent_gateways.py`, of whose 24 cases 15 failed with 30 s.
