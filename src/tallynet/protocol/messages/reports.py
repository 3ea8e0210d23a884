"""Between the cells and the proposer, over the tree of `services/routing/router.py`."""

import enum

from msgspec import field

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.messages.base import AttemptMessage
from tallynet.protocol.records.progress import Progress, UnixTime
from tallynet.protocol.records.uplinks import Uplinks


class CellReport(AttemptMessage, tag=23):
    """The state of one cell, or of several that a forwarder has merged.

    On the wire, peers are named by their positions among the voters of `cells`; see `pack_report`.
    """

    level: Natural = 0  # of the receiver, in each message of the tree
    cells: PeerSet = NO_PEERS  # a set of cell indices, as are `waiting_cells` and `blocked_cells`
    # Each report shows that the round has a vote. From cluster version 8, this also says that the
    # leaders have recovered their logs, so that `admitted` is complete. Before, it is always set:
    # a proposer of release 0.3.0 stays idle without it.
    is_voting: bool = False
    admitted: PeerSet = NO_PEERS
    unreachable: PeerSet = NO_PEERS
    returned: PeerSet = NO_PEERS  # other voters that were unreachable a moment ago
    # Those that wait for a voter that may be reachable.
    waiting_cells: PeerSet = NO_PEERS
    blocked_cells: PeerSet = NO_PEERS  # too few holders are reachable to commit
    closed_set_checksums: dict[Natural, Natural] = field(default_factory=dict)  # by closed cell
    uplinks: Uplinks = field(default_factory=dict)  # of the closed cells
    encoded_uplinks: bytes = b""  # in place of `uplinks` on the wire
    skipped: PeerSet = NO_PEERS  # proposers that find no quorum, although these cells see one
    is_answer: bool = False  # to a `CloseRequest`; it does not ask its receiver to propose
    blocked_voters: PeerSet = NO_PEERS  # of `blocked_cells`: those that have submitted a vote
    quorum_time: UnixTime | None = None  # the earliest that a proposer has announced in the round
    is_checkpoint: bool = False  # some of the cells have been asked to close for one


class ClosingStage(enum.IntEnum):
    OPEN = 0
    DRAINING = 1  # the quorum has voted: close once no further vote is expected
    FORCED = 2  # the straggler timeout has passed: wait only for the announced votes
    CHECKPOINT = 3  # the attempt continues at the next height: close once the uploads have arrived


class CloseRequest(AttemptMessage, tag=24):
    level: Natural
    cells: PeerSet
    stage: ClosingStage
    progress: Progress
    is_answer: bool = False  # to a `CellReport`; it does not ask its receiver to lead


class InputLost(AttemptMessage, tag=26):
    """The tally lacks the vote of `voter` or, without one, the closed set of the cell."""

    level: Natural  # 0 from the peer that has noticed it to itself
    cell_index: PeerIndex
    voter: PeerIndex | None = None
    silent_sources: PeerSet = NO_PEERS  # may have it, but have not answered the sender
    # It concerns a final round, whose tally lacks all executors of a cell or, with `batch_cell`, a
    # vote or a closed set. `cell_index` is then the sender's cell.
    is_final: bool = False
    is_sum: bool = False  # instead, the open round's recorded sum lacks a blob
    # The height and the cell, if they are of a batch. `cell_index` is then the sender's cell too.
    batch_cell: tuple[Natural, PeerIndex] | None = None


class VoteCorrupt(InputLost, tag=243):
    """The sender has enough fragments, but they do not rebuild the vote. From cluster version 8."""


class TallyProgress(AttemptMessage, tag=240):
    """A server has advanced the open round's tally just now. From cluster version 8."""

    level: Natural  # 0 from that server to itself
    cell_index: PeerIndex  # its cell


class RouteRefused(AttemptMessage, tag=33):
    """With `proposer`, it answers a report or a `FreshnessRequest`: that peer finds no quorum.

    Without, it answers a `CloseRequest`: no voter of `cells` is reachable.
    """

    level: Natural
    cells: PeerSet
    proposer: PeerIndex | None = None
    is_from_leader: bool = False  # to a starting peer: the sender's proposer finds no quorum
