"""Every message between peers. Tags and field order are the wire format: never change them.

Any message may be lost, repeated, delayed or reordered. The side that needs a result repeats its
request until it has the result.
"""

import functools
import operator
from types import GenericAlias
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from tallynet.consensus.messages import Ballot, Natural, Reply, Request
from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.admission.cell_log import Admissions, VoteId
from tallynet.protocol.chain.decision import Decision, Uplinks
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.interface import Progress
from tallynet.protocol.serialization import BoundedDecoder, encode_value
from tallynet.protocol.tallying.task_graph import Edge

WIRE_VERSION = 1
LARGE_FRAME_BYTES = 3_000

Nonces = dict[PeerIndex, Natural]  # by peer
# The peers that a message between a cell leader and the proposer has passed, the latest first.
Route = Annotated[tuple[PeerIndex, ...], Meta(max_length=20)]
Placements = dict[Natural, PeerIndex]  # the holder for each fragment index


class Fragment(NamedTuple):
    voter: PeerIndex
    vote_id: VoteId
    fragment_index: Natural
    data: bytes


class EncodedLabels(Struct, frozen=True, array_like=True):
    is_delta: bool  # whether `payload` is coded against the labels of the previous round
    payload: bytes


class Message(Struct, array_like=True, gc=False):
    height: Natural  # the lowest height that the sender does not know to be decided


# Failure detection and catch-up: handled at any height.


class Ping(Message, tag=0):
    is_suspected: bool = False  # whether the sender suspects the receiver


class Pong(Message, tag=1):
    pass


class Decided(Message, tag=2):
    """The decision of `height - 1` has this hash."""

    decision_hash: bytes


class HistoryRequest(Message, tag=3):
    start_height: Natural
    last_final_round: Natural


class HistoryPage(Message, tag=4):
    decisions: list[Decision]
    # Of the sender's last final round, if the page is the last and the requester lacks them.
    labels: EncodedLabels | None


class LabelsRequest(Message, tag=5):
    round_number: Natural
    has_previous: bool


class LabelsReply(Message, tag=6):
    round_number: Natural
    labels: EncodedLabels | None


class FreshnessReply(Message, tag=7):
    """`undecided_height` was not chosen when the processes with these nonces started."""

    undecided_height: Natural
    nonces: Nonces
    is_renewing: bool = False  # so many peers are wiped that this height is about to be ended


class JoinRequest(Message, tag=8):
    member: Member


class MeasurementRequest(Message, tag=50):
    request_id: Natural
    padding: bytes


class MeasurementReply(Message, tag=51):
    request_id: Natural


class AttemptMessage(Message):
    """Handled only by a peer that is at the same height."""


# From a voter to its cell.


class FreshnessRequest(AttemptMessage, tag=10):
    nonce: Natural


class AdmitRequest(AttemptMessage, tag=11):
    vote_id: VoteId
    uplink_kbps: Natural = 0  # as measured, if the registry disagrees


class Admission(AttemptMessage, tag=12):
    """The receiver's committed vote; None if the cell has closed without one."""

    vote_id: VoteId | None


class Upload(AttemptMessage, tag=13):
    """The sender's vote, for the receiver to disperse."""

    vote_id: VoteId
    slices: list[bytes]


class UploadRequest(AttemptMessage, tag=14):
    pass


class DeltaUpload(AttemptMessage, tag=31):
    """An `Upload` that is coded against the sender's previous one."""

    vote_id: VoteId
    base_id: VoteId
    payload: bytes


class StoreFragments(AttemptMessage, tag=15):
    fragments: list[Fragment]


class Receipts(AttemptMessage, tag=16):
    """The (voter, vote id, fragment index) of fragments that the sender has fsynced."""

    receipts: list[tuple[PeerIndex, VoteId, Natural]]


class DispersalRequest(AttemptMessage, tag=17):
    voter: PeerIndex
    vote_id: VoteId
    placements: Placements
    unreachable: PeerSet


class CarryRequest(AttemptMessage, tag=18):
    voter: PeerIndex
    unreachable: PeerSet


class CarryReply(AttemptMessage, tag=19):
    voter: PeerIndex
    vote_id: VoteId | None  # None if no earlier attempt has a vote that can be rebuilt


# The cell's log.


class CellRequest(AttemptMessage, tag=20):
    request: Request


class CellAppend(AttemptMessage, tag=34):
    """An Accept of one entry, without the vote ids: the receiver has them with its fragments."""

    ballot: Ballot
    start: Natural
    voters: PeerSet
    is_close: bool
    entry_hash: bytes


class CellAdopt(AttemptMessage, tag=37):
    """An Accept of the first `length` entries, which the receiver has from an earlier ballot."""

    ballot: Ballot
    length: Natural
    log_hash: bytes


class CellReply(AttemptMessage, tag=21):
    reply: Reply


class CellClosed(AttemptMessage, tag=22):
    """The first `length` entries of `ballot` are committed, and they close the cell."""

    ballot: Ballot
    length: Natural


# Between cell leaders and the proposer.


class CellReport(AttemptMessage, tag=23):
    cell_index: Natural
    is_voting: bool  # whether any peer is known to have a vote for this round
    admitted: PeerSet
    unreachable: PeerSet
    returned_count: Natural  # of the other voters, those that were unreachable a moment ago
    is_waiting: bool  # for a voter that may be reachable, or for a vote that is being carried over
    is_blocked: bool  # too few holders are reachable to commit
    coverage: Natural | None  # of the closed set, once there is one
    nonces: Nonces
    uplinks: Uplinks
    skipped: PeerSet = NO_PEERS  # proposers that find no quorum, although this cell sees one
    is_answer: bool = False  # to a `Directive`; it does not ask its receiver to propose
    route: Route = ()  # without the sender


class Directive(AttemptMessage, tag=24):
    cell_index: Natural
    should_close: bool
    progress: Progress
    route: Route = ()  # without the sender


class ProgressReport(AttemptMessage, tag=25):
    is_sealed: bool
    progress: Progress


class VoteLost(AttemptMessage, tag=26):
    voter: PeerIndex


class ChangeRequest(AttemptMessage, tag=27):
    joins: list[Member]
    removals: list[Removal]


class ProposerBlocked(AttemptMessage, tag=33):
    """The answer to a `CellReport` while the proposer's ballots find no quorum."""

    proposer: PeerIndex


class CellUnreachable(AttemptMessage, tag=35):
    """The answer to a `Directive` for a cell of which no voter is reachable."""

    cell_index: Natural


Answer = CellReport | Directive | FreshnessReply | ProposerBlocked | CellUnreachable


class ForwardedAnswer(Message, tag=36):
    route: Annotated[Route, Meta(min_length=1)]  # still to be passed
    answer: Answer


class ClosedSetLost(AttemptMessage, tag=30):
    cell_index: Natural


# The fleet's log, over the relay tree.


class RelayRequest(AttemptMessage, tag=28):
    node: Natural
    request: Request
    unreachable: PeerSet
    tail_count: Natural = 0  # the number of `RelayChunk`s that continue the entry of an Accept
    entry_hash: bytes = b""  # of an Accept with further chunks


class RelayChunk(AttemptMessage, tag=32):
    node: Natural
    ballot: Ballot
    index: Natural
    data: bytes


class RelayReply(AttemptMessage, tag=29):
    node: Natural
    is_accept: bool
    reply: Reply
    unreachable: PeerSet
    is_complete: bool  # whether each peer of the subtree has replied or is unreachable
    lacking_labels: PeerSet = NO_PEERS  # the responders that miss the labels of a final round
    chunk_count: Natural = 0  # the number of `RelayChunk`s that the node has


class TallyMessage(Message):
    """About the votes of `subject_height`, which is the current height or a retained one."""

    subject_height: Natural


class ClosedSetRequest(TallyMessage, tag=40):
    cell_index: Natural


class ClosedSetReply(TallyMessage, tag=41):
    cell_index: Natural
    closed_set: Admissions | None


class TaskRequest(TallyMessage, tag=42):
    edge: Edge
    unreachable: PeerSet
    job_id: Natural  # tells a new read of an old round from a repeat of the last request
    is_substitute_allowed: bool  # for an input whose owner is unreachable


class TaskResult(TallyMessage, tag=43):
    edge: Edge
    voter_count: Natural
    coverage: Natural
    payload: bytes  # a partial tally, or labels
    digest: bytes = b""  # with labels: of the tally that they come from


class RestoreRequest(TallyMessage, tag=44):
    """Asks for one fragment, which the receiver recreates from the whole vote."""

    voter: PeerIndex
    vote_id: VoteId
    fragment_index: Natural
    unreachable: PeerSet


class RestoreReply(TallyMessage, tag=45):
    fragment: Fragment


class FragmentsRequest(TallyMessage, tag=46):
    """Asks for the fragments that the receiver has stored; of any vector if `vote_id` is None."""

    voter: PeerIndex
    vote_id: VoteId | None


class FragmentsReply(TallyMessage, tag=47):
    voter: PeerIndex
    fragments: list[Fragment]


def _build_message_union() -> object:
    bases = (Message, AttemptMessage, TallyMessage)
    leaves = [leaf for base in bases for leaf in base.__subclasses__() if leaf not in bases]
    return functools.reduce(operator.or_, leaves)


_decoder = BoundedDecoder(GenericAlias(list, (_build_message_union(),)))


def encode_messages(messages: list[Message]) -> bytes:
    return encode_value(messages)


def split_frames(messages: list[Message]) -> list[list[Message]]:
    """Return as few frames as possible, but let no chunk or measurement delay what is before it."""
    frames: list[list[Message]] = []
    for message in messages:
        if not frames or type(message) in (RelayChunk, MeasurementRequest):
            frames.append([])
        frames[-1].append(message)
    return frames


def encode_frames(messages: list[Message]) -> list[bytes]:
    return [data for frame in split_frames(messages) for data in _encode_in_parts(frame)]


def _encode_in_parts(messages: list[Message]) -> list[bytes]:
    """Give each large message its own frame, so that the transport can recognize a repeat."""
    data, middle = encode_messages(messages), len(messages) // 2
    if len(data) <= 4 * LARGE_FRAME_BYTES or not middle:
        return [data]
    return _encode_in_parts(messages[:middle]) + _encode_in_parts(messages[middle:])


def decode_messages(data: bytes) -> list[Message]:
    """Raise `msgspec.DecodeError` if `data` is not a list of messages."""
    messages: list[Message] = _decoder.decode(data)
    return messages
