"""The replication of the fleet's log, over the relay tree."""

from collections.abc import Callable

from msgspec.structs import astuple, replace

from tallynet.consensus.messages import Ballot, Natural, Reply, Request
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.messages.base import AttemptMessage


class RelayRequest(AttemptMessage, tag=28):
    node: Natural
    request: Request
    unreachable: PeerSet
    tail_count: Natural = 0  # the number of `RelayChunk`s that continue the entry of an Accept
    entry_hash: bytes = b""
    # Of a Prepare. The proposer repeats one ballot under higher numbers to get new answers.
    poll_number: Natural = 0


class RelayChunk(AttemptMessage, tag=32):
    node: Natural
    ballot: Ballot
    index: Natural
    data: bytes


class RelayReply(AttemptMessage, tag=29):
    """On the wire, peers are named by their positions in the subtree of `node`."""

    node: Natural
    is_accept: bool
    reply: Reply
    unreachable: PeerSet
    is_complete: bool  # whether each peer of the subtree has replied or is unreachable
    lacking_labels: PeerSet = NO_PEERS  # the responders that miss the labels of a final round
    chunk_count: Natural = 0
    taking_over: PeerSet = NO_PEERS  # the responders that still copy data from leaving peers
    poll_number: Natural = 0

    def convert_sets(self, convert_set: Callable[[PeerSet], PeerSet]) -> "RelayReply":
        responders = Responders(*map(convert_set, astuple(self.reply.responders)))
        return replace(
            self,
            reply=replace(self.reply, responders=responders),
            unreachable=convert_set(self.unreachable),
            lacking_labels=convert_set(self.lacking_labels),
            taking_over=convert_set(self.taking_over),
        )
