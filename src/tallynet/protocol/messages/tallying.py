"""The inputs and outputs of tally tasks."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.messages.base import TallyMessage
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.placement.task_graph import Edge
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.records.permission import TallyPermission

# Selects the tasks of one batch of `subject_height`; see chain/tally_plan.py.
BatchChecksum = Natural | None
# A job rebuilds so many votes in about 50 ms, for which its worker's phones wait.
MAX_BATCH_VOTE_COUNT = 64


class ConnectionRequest(NamedTuple):
    """Asks the outbound-only `voters` to connect to `server`; see voter_connections.py."""

    server: PeerIndex
    voters: PeerSet


class ClosedSetRequest(TallyMessage, tag=40):
    cell_index: Natural
    connection: ConnectionRequest | None = None  # with it, the receiver sends no reply


class ClosedSetReply(TallyMessage, tag=41):
    cell_index: Natural
    closed_set: Admissions | None
    own_vote_id: VoteId | None = None  # without `closed_set`: the sender's vote in a final round


class VoteIdsRequest(TallyMessage, tag=163):
    """Asks which of the sender's own vectors the receiver has fragments of."""


class VoteIdsReply(TallyMessage, tag=164):
    vote_ids: list[VoteId]


class TaskRequest(TallyMessage, tag=42):
    edge: Edge
    unreachable: PeerSet
    job_id: Natural  # tells a new read of an old round from a repeat of the last request
    is_substitute_allowed: bool
    permission: TallyPermission | None = None  # of the read that causes the request
    row_offset: Natural = 0  # the number of rows of `edge` that the sender has received
    batch_checksum: BatchChecksum = None
    allows_speculation: bool = False  # see `TaskRunner.end_speculation`


class TaskResult(TallyMessage, tag=43):
    edge: Edge
    voter_count: Natural
    closed_set_checksum: Natural
    payload: bytes  # a partial tally, or labels
    digest: bytes = b""
    # The start and stop probe of `payload`, if it is one page of a tally; see tally_pages.py.
    page: tuple[Natural, Natural] | None = None
    batch_checksum: BatchChecksum = None
    is_speculative: bool = False  # it may count a closing entry that is not committed


class CountIncrement(TallyMessage, tag=140):
    """The tally of consecutive votes of a cell's log; see count_stream.py."""

    edge: Edge
    base_checksum: Natural  # of the votes before these
    checksum: Natural  # of the votes up to the last of these
    vote_count: Natural = 0
    payload: bytes = b""
    is_last: bool = False  # the votes end with a closing entry, which may not be committed


class IncrementRequest(TallyMessage, tag=141):
    """Asks for the increments that follow the votes that the sender has."""

    edge: Edge
    vote_count: Natural
    checksum: Natural


class TaskRefusal(TallyMessage, tag=61):
    """Answers a `TaskRequest`: the sender reaches no source of an input, but others may."""

    edge: Edge
    batch_checksum: BatchChecksum = None


class RestoreRequest(TallyMessage, tag=44):
    """Asks for one fragment, which the receiver recreates from the whole vote."""

    voter: PeerIndex
    vote_id: VoteId
    fragment_index: Natural
    unreachable: PeerSet


class FragmentsRequest(TallyMessage, tag=46):
    """Asks for the fragments that the receiver has stored."""

    voter: PeerIndex
    vote_id: VoteId


class FragmentsReply(TallyMessage, tag=47):
    voter: PeerIndex
    fragments: list[Fragment]
    # It answers a `RestoreRequest`. Without a fragment, it refuses: the sender reaches too few
    # holders to rebuild this vote.
    is_restored: bool = False
    has_vote: bool = False  # the round is final, and the sender is the voter and stores that vote
    slices: list[bytes] | None = None  # of that vote, from an outbound-only peer without fragments


class FragmentBatchRequest(TallyMessage, tag=165):
    """Asks for the receiver's fragments of several votes; see batch_rebuilder.py."""

    votes: Annotated[
        list[tuple[PeerIndex, VoteId]], Meta(min_length=1, max_length=MAX_BATCH_VOTE_COUNT)
    ]


class FragmentBatchReply(TallyMessage, tag=166):
    first_vote: tuple[PeerIndex, VoteId]  # of the request
    fragments: list[Fragment]
