"""The replication of the fleet's log, over the relay tree."""

from collections.abc import Callable

from msgspec.structs import astuple, replace

from tallynet.consensus.messages import Ballot, Natural, Reply, Request
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.messages.base import AttemptMessage, Message
from tallynet.protocol.records.handover import NO_EVIDENCE, HandoverEvidence

CHOSEN_POLL_NUMBER = 1  # of an Accept that repeats a proposal which is chosen


class RelayRequest(AttemptMessage, tag=28):
    node: Natural
    request: Request
    unreachable: PeerSet
    tail_count: Natural = 0  # the number of `RelayChunk`s that continue the entry of an Accept
    entry_hash: bytes = b""
    # The proposer repeats one request of a ballot under higher numbers to get new answers.
    poll_number: Natural = 0
    # So many further servers may take a child node whose reply lacks any acceptor of its subtree.
    fallback_count: Natural = 0
    is_redirected: bool = False  # the receiver is to fetch the further chunks with a `ChunkRequest`


class RelayChunk(AttemptMessage, tag=32):
    node: Natural
    ballot: Ballot
    index: Natural
    data: bytes  # empty: the sender refuses a `ChunkRequest`


class ChunkRequest(Message, tag=170):
    """The owner of `node` asks for the chunks from index `start` on, also those yet to arrive."""

    node: Natural
    ballot: Ballot
    start: Natural

    def build_refusal(self) -> RelayChunk:
        return RelayChunk(self.height, self.node, self.ballot, self.start, b"")


class RelayReply(AttemptMessage, tag=29):
    """On the wire, peers are named by their positions in the subtree of `node`."""

    node: Natural
    is_accept: bool
    reply: Reply
    unreachable: PeerSet
    is_complete: bool  # whether each peer of the subtree has replied or is unreachable
    evidence: HandoverEvidence = NO_EVIDENCE
    chunk_count: Natural = 0
    poll_number: Natural = 0

    def convert_sets(self, convert_set: Callable[[PeerSet], PeerSet]) -> "RelayReply":
        responders = Responders(*map(convert_set, astuple(self.reply.responders)))
        log_ids = tuple((log_id, convert_set(peers)) for log_id, peers in self.reply.log_ids)
        return replace(
            self,
            reply=replace(self.reply, responders=responders, log_ids=log_ids),
            unreachable=convert_set(self.unreachable),
            evidence=self.evidence.convert_sets(convert_set),
        )
