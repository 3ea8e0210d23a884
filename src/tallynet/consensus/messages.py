"""Ballots, logs, and the requests and replies of Sequence Paxos."""

import hashlib
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.consensus.quorum import Responders

Natural = Annotated[int, Meta(ge=0, le=2**62)]
Incarnations = tuple[tuple[PeerIndex, Natural], ...]  # (acceptor, incarnation), in ascending order


class Ballot(NamedTuple):
    counter: Natural
    peer: PeerIndex
    # Drawn at process start, so that a leader with an old disk cannot use a ballot twice.
    nonce: Natural


NO_BALLOT = Ballot(0, 0, 0)
DIGEST_BYTES = 8  # a digest tells apart the logs of two processes, neither of which lies


def compute_digest(entries: Iterable[bytes], prefix_digest: bytes = b"") -> bytes:
    """Return the digest of the log that appends `entries` to one with `prefix_digest`."""
    for entry in entries:
        prefix_digest = hashlib.sha256(prefix_digest + entry).digest()[:DIGEST_BYTES]
    return prefix_digest


class LogId(NamedTuple):
    ballot: Ballot
    length: Natural
    digest: bytes

    @property
    def version(self) -> tuple[Ballot, int]:
        return self.ballot, self.length


class Log(Struct, frozen=True, array_like=True, dict=True):
    """The entries that an acceptor has accepted in `ballot`."""

    ballot: Ballot = NO_BALLOT
    entries: tuple[bytes, ...] = ()

    @property
    def version(self) -> tuple[Ballot, int]:
        """The log with the highest version in a quorum contains every committed entry."""
        return self.ballot, len(self.entries)

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.entries)

    @property
    def log_id(self) -> LogId:
        return LogId(self.ballot, len(self.entries), self.digest)

    def append_entries(self, entries: tuple[bytes, ...]) -> "Log":
        """Return the longer log. Its digest costs only a hash of the new `entries`."""
        log = Log(self.ballot, self.entries + entries)
        log.__dict__["digest"] = compute_digest(entries, self.digest)
        return log


class Prepare(Struct, frozen=True, array_like=True, tag=0):
    ballot: Ballot
    # The log that the leader has. An acceptor sends its own only if that is newer, or differs.
    known_log: LogId
    # Of the processes that this poll confirms. The acceptors pass them on to any later proposer.
    confirmed: Incarnations = ()
    inventory_start: PeerIndex = 0  # the first voter of the inventories that this poll collects
    checks_links: bool = False  # each acceptor is to report the servers that it misses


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
    digest: bytes = b""  # of those entries
    # In answer to a Prepare, and only of the highest ballot: the logs with their acceptors, and the
    # longest of those that the leader lacks.
    log_ids: tuple[tuple[LogId, PeerSet], ...] = ()
    newer_logs: tuple[Log, ...] = ()
    higher_ballot: Ballot | None = None  # promised by an acceptor that refused the request
    incarnations: Incarnations = ()  # of those responders to a Prepare that a decision may name
    confirmed: Incarnations = ()  # those of the Prepares that the responders have seen

    def merge(self, other: "Reply") -> "Reply":
        """Combine two replies to one request. The operation is idempotent and commutative."""
        accepted = {(r.length, r.digest) for r in (self, other) if r.responders.members}
        # Acceptors with different entries show that two processes use this ballot, which ends it.
        conflict = self.ballot if len(accepted) > 1 else None
        length, digest = accepted.pop() if len(accepted) == 1 else (0, b"")
        return Reply(
            self.ballot,
            self.responders | other.responders,
            length,
            digest,
            _merge_log_ids(self.log_ids + other.log_ids),
            _select_newest_logs(self.newer_logs + other.newer_logs),
            max(filter(None, (self.higher_ballot, other.higher_ballot, conflict)), default=None),
            tuple(sorted({*self.incarnations, *other.incarnations})),
            tuple(sorted({*self.confirmed, *other.confirmed})),
        )


def _merge_log_ids(pairs: tuple[tuple[LogId, PeerSet], ...]) -> tuple[tuple[LogId, PeerSet], ...]:
    highest_ballot = max((log_id.ballot for log_id, _ in pairs), default=NO_BALLOT)
    acceptors: dict[LogId, PeerSet] = {}
    for log_id, peers in pairs:
        if log_id.ballot == highest_ballot:
            acceptors[log_id] = acceptors.get(log_id, NO_PEERS) | peers
    return tuple((log_id, acceptors[log_id]) for log_id in sorted(acceptors))


def _select_newest_logs(logs: tuple[Log, ...]) -> tuple[Log, ...]:
    newest_version = max((log.version for log in logs), default=None)
    newest = {log.entries: log for log in logs if log.version == newest_version}
    return tuple(newest[entries] for entries in sorted(newest))
