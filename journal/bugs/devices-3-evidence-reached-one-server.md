# devices-3: behind a shared URL, evidence of a fork reached one server

## Found

The tester of the devices, a model, rolled back all seven servers, which then decided round 1 again. Behind a shared name or a balancer, five or six of them still signed after a Python and a Java phone had sent their evidence, and a third phone took the second chain.

## Cause

The clients sent the request for each listed server over one keep-alive connection. No client can be sure to reach every server behind a balancer, and the servers did not tell each other.

## Fix

The clients open a new connection, to the next address, for each listed server. That suffices for a shared name and for a quiet round-robin balancer, also at cluster version 7.

From version 8, a server sends `ForwardedEvidence` to the listed servers as soon as it stores a certificate, and repeats its earliest one every 10 s while that contradicts its chain or is of an undecided round. The receiver checks it as it does a phone's. It ignores a sender with another newest list, since a recovery can use a sequence again. An acknowledged transfer would save the repetitions, but needs state for each server, and the evidence is rare.

## Test

`tests/gateway/test_forwarded_evidence.py`, and `test_evidence_behind_one_url_takes_a_connection_for_each_server` in `tests/clients/test_addresses.py`.

## Cost

One message type. While a fork is unresolved, each server sends a certificate of under 2 KB to each other one every 10 s. Nothing changes without evidence.
