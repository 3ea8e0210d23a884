# A server with partial links can end a round without the votes of the others

The [ledger](ledger.md) has no tunnels, so a holder that no poll reaches counts as down. Version 0.6 carried its votes through outbound-only peers.

Of 3 servers, let one reach 11 always-on outbound-only peers, but not the other two. Those hold the votes of three voters that are offline.
The lone server and the 11 peers are a quorum of acceptors. It cannot tell whether the other side can decide, so it aborts at the timeout of
`AbortPolicy._compute_split_timeout`, and its `Final` lacks the three votes. The round's record shows the abort.

Two rules make that rarer. A vote that asks the lone server only briefly does not shorten its timeout. A stored sum that it cannot reach is
dropped only once the round is closing.

Rejected: never aborting from a minority of the servers, which stalls a round whose other side has admitted the votes but reaches no quorum; and
ignoring a minority's own votes for the timeout, which delayed by 16 minutes the rounds whose quorum needs them.

Test: `test_voting_server_that_reaches_only_phones_drops_votes_only_with_a_recorded_abort` in `tests/simulation/test_outages.py`.

Superseded by [the holder tunnel](holder-tunnel.md).
