"""The peer protocol as a state machine without I/O. `peer.Peer` is the entry point.

CI enforces that imports point down this list. No role imports another role, and no service another
service; they meet through messages, which dispatcher.py passes to their handlers.

- driver: the loop over effects and timers, which the runtime and the simulator share.
- peer, client_requests: the events and the client's requests. Only these advance the clock.
- inbox: the handlers of the messages that belong to no attempt.
- attempt_sequence: the step from one height to the next.
- labelless_attempt, diagnosis, dispatcher, attempt, authorization: the construction of the roles,
  dispatch, and who may send each message.
- coordination/: the logic of an attempt that involves several roles.
- roles/: voter, holder, cell leader, proposer, and background maintenance.
- services/: dispersal, tallying, routing and membership, which several roles use.
- replication/: acceptors, ballots, freshness and takeover, for both logs.
- chain/: decisions, labels and the peer's own votes.
- environment/: identity, clock, outbox, disk, failure detector and requests. timing.py has the
  timeouts and their orderings.
- interface: the values that the driver exchanges with `Peer`.
- messages/: the wire format, one module for each subject.
- placement/: who has which role, as a pure function of the registry.
- records/, genesis, members, hashed_record, versions: the values that are stored or hashed.
"""
