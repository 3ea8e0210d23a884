"""What peers tell each other for the operator's sake. No decision depends on it."""

from tallynet.consensus.messages import Ballot, Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message

LogVersion = tuple[Ballot, Natural]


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


class AttendanceRequest(AttemptMessage, tag=92):
    pass


class AttendanceReply(AttemptMessage, tag=93):
    """The proposer's view. `unreachable` is from the cells if `is_voting`, else from heartbeats."""

    is_voting: bool
    admitted: PeerSet
    unreachable: PeerSet


class ShareRequest(Message, tag=94):
    pass


class ShareReply(Message, tag=95):
    """The sender's fsynced disk has its share of all rounds up to this one, or that is lost."""

    last_stored_round: Natural
    is_wiped: bool  # such a server also sends it without a request
    confirmed_rounds: dict[PeerIndex, Natural]  # `last_stored_round` of other servers


class LogVersionRequest(AttemptMessage, tag=98):
    """About the cell's log and fragments of the open attempt; see log_confirmations.py."""

    version: LogVersion  # that awaits confirmations
    is_delegated: bool  # the recipient is to poll the holders


class LogVersionReply(AttemptMessage, tag=99):
    stored_version: LogVersion  # on the sender's fsynced disk, with its fragment of each vote
    confirmed_version: LogVersion  # stored by enough holders
