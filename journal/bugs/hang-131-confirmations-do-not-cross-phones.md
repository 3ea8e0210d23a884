# hang-131: confirmations did not pass between servers that only phones link

## Found

The tester of the core, a model, on real processes. The first proposer reached only the outbound-only phones, and the round was not final
after 200 s, with 19 of 20 peers fully connected. In a second case, a server without links to the others got the decision from a phone,
but never learned that it was final, and refused every vote of the next round.

## Cause

An outbound-only acceptor exchanged confirmations only with its parent, and a server gossiped only with servers. The phones did not
gossip, because their root still counted a quorum.

## Fix

- A peer also exchanges confirmations with the backups of its heartbeats, so both sides can count the phones.
- A server that gossips also asks one outbound-only acceptor that it has heard. Such a peer may now reply, with what it could already state in a request.

Letting every phone gossip was rejected: each would dial a random server for as long as the round waits.

## Test

`tests/simulation/test_confirmations.py`: `test_round_becomes_final_while_the_root_reaches_only_outbound_only_phones` and
`test_servers_that_reach_only_phones_learn_that_a_round_is_final`.
