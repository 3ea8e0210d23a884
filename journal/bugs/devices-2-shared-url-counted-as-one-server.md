# devices-2: behind a shared URL, a new IP address cost a running phone its vote

## Found

The tester of the devices, a model, on real processes behind a TCP balancer: after a change of their addresses, 3 of 3 phones missed the round. With a URL for each gateway, none did.

## Cause

Both clients took a URL for a server. Going to "another server" closed the old connections only because the URL changed. With a shared URL, the retry took the next dead connection of the pool, and waited 15 s of a lease of 10 s. The same mistake had three more forms:

- A server that answered with a 4xx, a stale state or an invalid certificate kept the connection, so the phone never left it, and both refusals that end a visit could be its own.
- One failure ended a pass over all servers, so each retry paid the growing backoff.
- Every visit began at the first address of a shared name.

## Fix

`Failover` decides when a server is left, and the transport then opens a new connection, to the name's next address. That replaces the transport's own rule by status code. A URL may fail as often in a pass as the list has it. The first address is a random one of the preferred family. A request without a complete answer closes all idle connections of the Python phone; Java has only one.

## Test

`tests/clients/test_addresses.py`: `test_request_without_an_answer_closes_the_idle_connections`, `test_each_failure_behind_one_url_is_followed_by_a_new_connection` and `test_shared_url_fails_once_for_each_server_before_the_backoff`.

## Cost

Behind a shared URL, a failure costs a handshake, as it does with separate URLs. A `Retry-After` still holds for the whole URL.
