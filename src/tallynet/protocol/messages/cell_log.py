"""The replication of a cell's log."""

from msgspec import Struct

from tallynet.consensus.messages import Ballot, Natural, Reply, Request
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.base import AttemptMessage
from tallynet.protocol.records.cell_log import Admissions


class AppendReference(Struct, frozen=True, array_like=True, tag=2):
    """An Accept of one entry, without the vote ids that the receiver has with its fragments."""

    ballot: Ballot
    start: Natural
    voters: PeerSet
    is_close: bool
    entry_hash: bytes
    lacking_holders: PeerSet
    is_partial: bool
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
