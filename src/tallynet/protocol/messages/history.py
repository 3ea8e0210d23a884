"""Decisions and labels for a peer that lacks them, and the proof that it lacks none."""

from typing import Annotated

from msgspec import DecodeError, Meta, Struct

from tallynet.consensus.messages import Incarnations, Natural
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.confirmations import ConfirmationState
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.serialization import RemoteProtocolError

DECISIONS_PER_PAGE = 128
LABELS_PER_PAGE = 16  # rounds; the receiver decodes them all in one event


class EncodedLabels(Struct, frozen=True, array_like=True):
    is_delta: bool  # whether `payload` is coded against the labels of the previous round
    payload: bytes


class Decided(Message, tag=2):
    """The decision of `height - 1` has this hash."""

    decision_hash: bytes
    silent_nodes: PeerSet = NO_PEERS  # of the relay tree: their children may lack the proposal
    entry: bytes = b""  # the proposal, for such a child


class HistoryRequest(Message, tag=3):
    start_height: Natural
    last_final_round: Natural
    proposal_hash: bytes = b""  # of the decision for `start_height` that the sender has accepted
    session: Natural = 0  # the sender's with the receiver, which may not have noticed a reset


class HistoryPage(Message, tag=4):
    decisions: Annotated[list[bytes], Meta(max_length=DECISIONS_PER_PAGE)]  # as stored
    # Of the sender's last final round, if the page is the last and the requester lacks them.
    labels: EncodedLabels | None

    def decode_decisions(self) -> list[Decision]:
        try:
            return [Decision.decode_record(data) for data in self.decisions]
        except (DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise RemoteProtocolError(f"a decision cannot be decoded: {error}") from error


class LabelsRequest(Message, tag=5):
    """Asks for `round_number`, and for as many of the further rounds as fit in `page_bytes`."""

    round_number: Natural
    has_previous: bool
    round_count: Annotated[int, Meta(ge=1, le=LABELS_PER_PAGE)]
    page_bytes: Natural


class LabelsReply(Message, tag=6):
    round_number: Natural
    # Of consecutive rounds. It is empty if the sender lacks the first.
    page: Annotated[list[EncodedLabels], Meta(max_length=LABELS_PER_PAGE)]
    is_lost: bool = False  # every server has answered the sender that it lacks the first


class FreshnessRequest(AttemptMessage, tag=10):
    nonce: Natural  # of a new process, or of the requests that a forwarder has merged
    level: Natural = 0  # of the receiver in the router's tree; 0 is a cell leader
    peers: PeerSet = NO_PEERS  # at the bootstrap height: the processes behind the request
    incarnations: Incarnations = ()  # of those processes, if the decision may name them


class FreshnessReply(Message, tag=7):
    """`undecided_height` was not chosen when `nonce` was first sent."""

    undecided_height: Natural
    nonce: Natural
    # The wiped peers that the fleet can do without at that height. Any other waits for the next.
    tolerated: PeerSet = NO_PEERS
    has_confirmations: bool = False  # if not, no peer has served a round that waits for them


class ConfirmationRequest(AttemptMessage, tag=80):
    """About the last round that is decided below `height`."""

    state: ConfirmationState


class ConfirmationReply(AttemptMessage, tag=81):
    """The sender has fsynced the state of the request."""

    state: ConfirmationState
    confirmation_count: Natural
