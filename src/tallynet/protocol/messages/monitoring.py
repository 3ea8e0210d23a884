"""What peers tell each other for the operator's sake. No decision depends on it."""

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message


class Heartbeat(Message, tag=90):
    """From the server of `node` in the relay tree to the server of its parent."""

    node: Natural
    subtree_count: Natural  # of reachable peers


class HeartbeatReply(Message, tag=91):
    node: Natural
    fleet_count: Natural | None  # of reachable peers
    is_voting: bool = False  # whether the sender knows of a vote at its height


class AttendanceRequest(AttemptMessage, tag=92):
    pass


class AttendanceReply(AttemptMessage, tag=93):
    """The proposer's view. It knows `unreachable` only while `is_voting`."""

    is_voting: bool
    admitted: PeerSet
    unreachable: PeerSet
