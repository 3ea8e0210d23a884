# devices-4: a vote did not resume after a silent cut

## Found

The tester of the devices, a model. Each connection dropped its data after 40,000 uploaded bytes, without a reset. With seven gateways, no Python or Java phone got a receipt for 50,000 probes in 120 s.

## Cause

A timeout counted as the server's failure, although the upload had advanced there. The phone then spent 15 s on each of the six others before it returned to the one that had its parts.

## Fix

After a failure of the connection, the phone returns to the same server and address if the offset there has grown by a whole part since the last failure. So a server gets at most one further try for each of the 24 parts, and one that has stopped is left after the next timeout.

Gateways that share parts would also help behind a balancer without affinity, where a phone cannot choose its server. That would multiply the traffic of every resumed vote, so it was not built.

## Test

`tests/clients/test_addresses.py`: `test_upload_stays_with_the_server_at_which_it_advances` and `test_upload_leaves_a_server_at_which_it_has_stopped_advancing`, in both languages.

## Cost

A gateway that is paused in the middle of a resumed upload costs two timeouts instead of one.
