"""Ballots, logs, and the requests and replies of Sequence Paxos."""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from tallynet.consensus.peer_set import PeerIndex
from tallynet.consensus.quorum import Responders

Natural = Annotated[int, Meta(ge=0, le=2**62)]
Incarnations = tuple[tuple[PeerIndex, Natural], ...]  # (acceptor, incarnation), in ascending order


class Ballot(NamedTuple):
    counter: Natural
    peer: PeerIndex
    # Drawn at process start, so that a leader with an old disk cannot use a ballot twice.
    nonce: Natural


NO_BALLOT = Ballot(0, 0, 0)


class Log(Struct, frozen=True, array_like=True):
    """A prefix of the log that the leader of `ballot` proposed."""

    ballot: Ballot = NO_BALLOT
    entries: tuple[bytes, ...] = ()

    @property
    def version(self) -> tuple[Ballot, int]:
        """The log with the highest version in a quorum contains every committed entry."""
        return self.ballot, len(self.entries)


class Prepare(Struct, frozen=True, array_like=True, tag=0):
    ballot: Ballot
    # Of the log that the leader has. An acceptor sends its own only if that is newer.
    known_version: tuple[Ballot, Natural]
    # Of the processes that this poll confirms. The acceptors pass them on to any later proposer.
    confirmed: Incarnations = ()


class Accept(Struct, frozen=True, array_like=True, tag=1):
    """The leader's whole log from position `start` on."""

    ballot: Ballot
    start: Natural
    entries: tuple[bytes, ...]


Request = Prepare | Accept


class Reply(Struct, frozen=True, array_like=True):
    """`responders` have promised `ballot`, and have accepted `length` entries in it."""

    ballot: Ballot
    responders: Responders = Responders()
    length: Natural = 0
    newer_log: Log | None = None
    higher_ballot: Ballot | None = None  # promised by an acceptor that refused the request
    incarnations: Incarnations = ()  # of those responders to a Prepare that a decision may name
    confirmed: Incarnations = ()  # those of the Prepares that the responders have seen

    def merge(self, other: "Reply") -> "Reply":
        """Combine two replies to one request. The operation is idempotent and commutative."""
        lengths = [reply.length for reply in (self, other) if reply.responders.members]
        logs = [log for log in (self.newer_log, other.newer_log) if log is not None]
        return Reply(
            self.ballot,
            self.responders | other.responders,
            min(lengths, default=0),
            max(logs, key=lambda log: log.version, default=None),
            max(filter(None, (self.higher_ballot, other.higher_ballot)), default=None),
            tuple(sorted({*self.incarnations, *other.incarnations})),
            tuple(sorted({*self.confirmed, *other.confirmed})),
        )
