"""The peer protocol as a state machine without I/O. `peer.Peer` is the entry point.

CI enforces that imports point down this list. No role imports another role, and no service another
service; they meet through messages, which dispatcher.py passes to their handlers.

- driver: the loop over effects and timers, which the runtime and the simulator share.
- peer, client_requests, labelless_attempt, diagnosis, dispatcher, attempt, authorization:
  construction, the client's requests, dispatch, and who may send each message. Only the first two
  advance the clock.
- phone_authorization: the messages and fields that an intermittent peer may use.
- roles/: voter, holder, cell leader, proposer, and background maintenance.
- services/: dispersal, tallying, routing and membership, which several roles use.
- replication/: acceptors, ballots, freshness and takeover, for both logs.
- chain/: decisions, labels and the peer's own votes.
- environment/: identity, clock, outbox, disk, failure detector and retries. timing.py has the
  timeouts and their orderings.
- interface: the values that the driver exchanges with `Peer`.
- messages/: the wire format, one module for each subject.
- placement/: who has which role, as a pure function of the registry.
- records/, genesis, members, hashed_record: the values that are stored or hashed.
"""
