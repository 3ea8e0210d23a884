"""The replication of a cell's log."""

from msgspec import Struct

from tallynet.consensus.messages import Ballot, Log, Natural, Reply, Request
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.messages.base import AttemptMessage, TallyMessage
from tallynet.protocol.records.cell_log import Admissions


class AppendReference(Struct, frozen=True, array_like=True, tag=2):
    """An Accept of one entry, without the vote ids that the receiver has with its fragments."""

    ballot: Ballot
    start: Natural
    voters: PeerSet
    is_close: bool
    entry_hash: bytes
    lacking_holders: PeerSet
    unreported: Admissions  # the votes for which the receiver has sent no receipt


class LogReference(Struct, frozen=True, array_like=True, tag=3):
    """An Accept of the first `length` entries, which the receiver has from an earlier ballot."""

    ballot: Ballot
    length: Natural
    digest: bytes


AcceptorRequest = Request | AppendReference | LogReference


class CellRequest(AttemptMessage, tag=20):
    request: AcceptorRequest


class CellReply(AttemptMessage, tag=21):
    reply: Reply


class CellClosed(AttemptMessage, tag=22):
    """The `length` entries with this `digest` are committed, and they close the cell."""

    length: Natural
    digest: bytes


class CellLogRequest(TallyMessage, tag=52):
    """A restarted holder asks another holder for its acceptor state."""

    nonce: Natural
    known_version: tuple[Ballot, Natural]


class CellLogReply(TallyMessage, tag=53):
    nonce: Natural
    promised: Ballot
    newer_log: Log | None
    status: AcceptorStatus  # `FRESH` also once the sender has recovered that log
