"""What peers tell each other for the operator's sake."""

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.handover import VersionEvidence


class Heartbeat(Message, tag=90):
    """From the server of `node` in the relay tree to the server of its parent."""

    node: Natural
    reachable: PeerSet  # the acceptors, by their positions in the subtree
    is_backup: bool = False  # a copy for a later candidate of the parent node


class HeartbeatReply(Message, tag=91):
    node: Natural
    fleet_count: Natural | None  # of reachable peers
    is_voting: bool = False  # whether the sender knows of a vote at its height
    unreachable: PeerSet = NO_PEERS  # the first of the acceptors, if `fleet_count` is no quorum
    quorum_reason: str = ""  # why the reachable acceptors are no quorum, despite their number
    # From a root. As the recipient's server, it misses a server; otherwise it asks for copies.
    needs_backups: bool = False
    # `fleet_count` is that of another tree than the node's. No server passes it to a further one.
    is_borrowed: bool = False


class AttendanceRequest(AttemptMessage, tag=92):
    pass


class AttendanceReply(AttemptMessage, tag=93):
    """The proposer's view. `unreachable` is from the cells if `is_voting`, else from heartbeats."""

    is_voting: bool
    admitted: PeerSet
    unreachable: PeerSet


class IncompleteAttendanceReply(AttendanceReply, tag=100):
    """A cell may have admitted votes that `admitted` lacks. From cluster version 8."""


class VersionsRequest(AttemptMessage, tag=94):
    pass


class VersionsReply(AttemptMessage, tag=95):
    """The result of a poll that the proposer has begun after the request."""

    responders: PeerSet
    versions: VersionEvidence
