"""The state of one relayed request at one node of the tree."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.consensus.messages import Accept, Ballot, Log, Reply
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.relay import (
    CHOSEN_POLL_NUMBER,
    RelayReply,
)
from tallynet.protocol.records.handover import NO_EVIDENCE, HandoverEvidence
from tallynet.protocol.services.routing.chunked_request import (
    ChunkedRequest,
)


@dataclass
class Broadcast:
    node: int
    chunks: ChunkedRequest
    send_reply: Callable[[RelayReply], None]
    reply: Reply
    pending_nodes: set[int]  # the children that have not completed, and `node` for its owner
    pending_request: PendingRequest
    poll_number: int
    fallback_count: int
    shared_suspicions: PeerSet = NO_PEERS
    unreachable: PeerSet = NO_PEERS
    evidence: HandoverEvidence = NO_EVIDENCE
    start_time: float = 0.0
    expiry: float = 0.0
    source: int = 0  # of the request or the last chunk
    transfer_time: float = -math.inf  # when a chunk last reached this node or a child
    reply_time: float = math.inf  # finite while there are replies to pass on
    has_plan: bool = False  # whether the chunks for the children follow `plan_chunk_sources`
    sent_logs: tuple[Log, ...] = ()  # those of `reply` that the parent has been sent
    is_ended: bool = False  # by a later request or the end of the attempt; its timers do nothing
    servers: dict[int, int] = field(default_factory=dict)  # by child node
    chunk_counts: dict[int, int] = field(default_factory=dict)  # by child node, as last reported
    # Children that probably have the proposal. They get chunks only after a reply that lacks some.
    withheld_nodes: set[int] = field(default_factory=set)
    redirected_nodes: set[int] = field(default_factory=set)  # they fetch the chunks elsewhere
    subscribers: dict[int, int] = field(default_factory=dict)  # by node of another parent
    # By child node: the servers that have completed without some acceptors, and who is next.
    bypassed_servers: dict[int, list[int]] = field(default_factory=dict)
    fallbacks: dict[int, list[int]] = field(default_factory=dict)

    @property
    def ballot(self) -> Ballot:
        return self.chunks.head.ballot

    @property
    def is_accept(self) -> bool:
        return isinstance(self.chunks.head, Accept)

    @property
    def is_chosen(self) -> bool:
        return self.is_accept and self.poll_number == CHOSEN_POLL_NUMBER

    @property
    def position(self) -> tuple[Ballot, bool, int]:
        """A request replaces one with a lower position."""
        return self.ballot, self.is_accept, self.poll_number
