# clients-4: a round closed while a phone was uploading its vote

## Found

The tester of the clients, a model. At 128 kbit/s, a vote that began 4 s before the straggler timeout got `round_closed`. At 32 kbit/s, the round closed after 14 to 18 s of 120.

## Cause

The peer heard of a vote only once its request was complete. Meanwhile the upload starved the phone's presence requests, so its lease ended.

## Fix

A gateway's worker passes the first bytes of a vote to the peer after 1 s, and every 4 s while more arrive. The peer verifies the signature, renews the phone's lease, and names the phone in `UploadingPhones`. So does each part of a vote. The proposer waits up to 30 s more for those phones.

The tester proposed that the phone send its statement first. That costs every vote a round trip, helps no released phone, and does not show that the upload still advances.

At first an upload counted only at the gateway that had the phone's presence, which a failover or a load balancer defeats. A running phone now marks its vote with a `running` section, and any gateway then grants it a lease.
Reporting every upload instead would make rounds wait for sleeping phones, and would send a set of the whole fleet five times a second. A presence before each upload would cost a round trip, and a load balancer could still split the two.

## Cost

One signature check every 4 s of a running phone's upload. A round that times out on a running phone takes 2 s more, for a report in transit. The 30 s need cluster version 8. The section has 5 bytes, and a gateway of 0.3.0 skips it.

## Limits

The worker sees nothing before the first TLS record of 16 KB is complete, so below about 64 kbit/s a vote of the timeout's last seconds can still be missed; that follows from the sizes, and was not run.
A phone of 0.3.0 sends no such section, so its upload counts only at the gateway of its presence.

## Test

`tests/gateway/test_presence.py::test_round_waits_for_an_upload_that_advances`, `test_round_waits_for_an_upload_at_another_gateway_than_that_of_the_presence`, `test_running_phone_marks_its_vote` and `test_endless_upload_delays_a_round_by_thirty_seconds`; `tests/gateway/test_frontend.py::test_peer_hears_of_a_vote_that_is_still_arriving`.
