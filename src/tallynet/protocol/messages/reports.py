"""Between the cells and the proposer."""

import enum
from typing import Annotated

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.uplinks import Uplinks

# The peers that a message between a cell leader and the proposer has passed, the latest first.
Route = Annotated[tuple[PeerIndex, ...], Meta(max_length=20)]


class CellReport(AttemptMessage, tag=23):
    cell_index: Natural
    is_voting: bool  # whether any peer is known to have a vote for this round
    admitted: PeerSet
    unreachable: PeerSet
    returned_count: Natural  # of the other voters, those that were unreachable a moment ago
    is_waiting: bool  # for a voter that may be reachable, or for a vote that is being carried over
    is_blocked: bool  # too few holders are reachable to commit
    closed_set_checksum: Natural | None  # of the closed set, once there is one
    uplinks: Uplinks
    skipped: PeerSet = NO_PEERS  # proposers that find no quorum, although this cell sees one
    is_answer: bool = False  # to a `CloseRequest`; it does not ask its receiver to propose
    route: Route = ()


class ClosingStage(enum.IntEnum):
    OPEN = 0
    DRAINING = 1  # the quorum has voted: close once no further vote is expected
    FORCED = 2  # the straggler timeout has passed: close now


class CloseRequest(AttemptMessage, tag=24):
    cell_index: Natural
    stage: ClosingStage
    progress: Progress
    route: Route = ()


class ProgressReport(AttemptMessage, tag=25):
    is_sealed: bool
    progress: Progress


class VoteLost(AttemptMessage, tag=26):
    voter: PeerIndex


class ClosedSetLost(AttemptMessage, tag=30):
    cell_index: Natural


class ProposerBlocked(AttemptMessage, tag=33):
    """The answer to a report or a request while the proposer's ballots find no quorum."""

    proposer: PeerIndex


class CellUnreachable(AttemptMessage, tag=35):
    """The answer to a `CloseRequest` for a cell of which no voter is reachable."""

    cell_index: Natural


RoutedReply = CellReport | CloseRequest | ProposerBlocked | CellUnreachable


class ForwardedReply(Message, tag=36):
    route: Annotated[Route, Meta(min_length=1)]  # still to be passed
    reply: RoutedReply
