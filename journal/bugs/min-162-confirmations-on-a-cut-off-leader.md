# min-162: confirmations stayed on a cell leader that reached no quorum

## Found

The tester of sleeping fleets, a model, on real processes. The cell leader lost its links to the other servers, but not to the phones. Six phones visited
until they were `ready`, and the round stayed at 8 of 11 confirmations until the links returned.

## Cause

[min-50](min-50-confirmations-on-a-cut-off-relay.md) let the leader's reply make a phone ready, assuming that its proof of freshness comes through the same
peer. After a `RouteRefused`, the proof comes through a backup leader, which got no confirmation.

## Fix

`Finality` records which peers have forwarded the proof, and which servers have stored the confirmation. The phone sends it to the former too, and is ready once
one server has done both. If a peer that is no server has forwarded the proof, any server's reply counts. No message changes.

## Test

`tests/simulation/test_confirmations.py`: `test_confirmations_do_not_stay_on_a_leader_that_reaches_no_quorum`. A first version also cut the other phones' parent off,
and passed without the fix: its visits took about three times as long.

## Cost

One more round trip and fsync in a visit whose proof comes through a backup.

## Since then

Phones confirm through gateways, and a confirmation is acknowledged only once a quorum of the listed servers has fsynced it. That removes the mechanism above, and this remainder:
a server that is cut off between the proof and its next batch of confirmations keeps them until it returns, or those phones do.
