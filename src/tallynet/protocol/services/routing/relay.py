"""Carries the proposer's requests down the relay tree, and the merged replies back up.

A node of the tree is served by its owner or, if the owner is suspected, by a substitute. Replies
are sets, so merging one twice or along two paths is harmless.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.consensus.messages import Accept, Ballot, Reply, Request
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.messages.relay import (
    CHOSEN_POLL_NUMBER,
    RelayChunk,
    RelayReply,
    RelayRequest,
)
from tallynet.protocol.placement.layout import ROOT_NODE
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.handover import NO_EVIDENCE, HandoverEvidence
from tallynet.protocol.replication.acceptors import FleetAcceptor
from tallynet.protocol.services.routing.chunked_request import (
    CHEAP_CHUNK_COUNT,
    ChunkedRequest,
    compute_chunk_wait,
)

# How long a node waits for the rest of its subtree before it passes on the replies that it has.
PARTIAL_REPLY_DELAY_SECONDS = 0.04
POLL_REPLY_DELAY_SHARE = 0.5  # of the time that a Prepare has taken so far, if that is longer
# A node that is still receiving chunks says so at this interval. Its parent's pings wait behind
# them, so the parent would otherwise suspect it, or send the chunks again.
PROGRESS_REPLY_DELAY_SECONDS = 1.0
# With more chunks, a standby that serves two nodes is slower than a spare that must connect first.
LARGE_CHUNK_COUNT = 24
# Each broadcast that ends without a quorum doubles the `fallback_count` of the next, up to this.
MAX_FALLBACK_COUNT = 8


@dataclass
class _Broadcast:
    """One request, at one node."""

    node: int
    chunks: ChunkedRequest
    send_reply: Callable[[RelayReply], None]
    reply: Reply
    pending_nodes: set[int]  # the children that have not completed, and `node` for its owner
    retries: Retries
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
    is_delivery_due: bool = False
    servers: dict[int, int] = field(default_factory=dict)  # by child node
    chunk_counts: dict[int, int] = field(default_factory=dict)  # by child node, as last reported
    # Children that probably have the proposal. They get chunks only after a reply that lacks some.
    withheld_nodes: set[int] = field(default_factory=set)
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


class Relay:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        acceptor: FleetAcceptor,
        build_evidence: Callable[[], HandoverEvidence],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = epoch.height
        self._layout = epoch.layout
        self._acceptors = epoch.registry.acceptors
        self._acceptor = acceptor
        self._build_evidence = build_evidence
        self._broadcasts: dict[int, _Broadcast] = {}  # the newest, by node
        self._fallback_count = 0  # of the broadcasts that this peer starts

    @property
    def tail_count(self) -> int:
        return max((item.chunks.tail_count for item in self._broadcasts.values()), default=0)

    @property
    def delivery_seconds(self) -> float:
        """The time since the last proposal began to arrive, up to the transfer timeout."""
        times = (item.start_time for item in self._broadcasts.values() if item.is_accept)
        seconds = self._clock.now - max(times, default=self._clock.now)
        return min(seconds, self._timing.transfer_timeout_seconds)

    def start_broadcast(
        self,
        request: Request,
        unreachable: PeerSet,
        handle_reply: Callable[[RelayReply], None],
        poll_number: int = 0,
    ) -> None:
        chunks = ChunkedRequest.split_request(request, self._settings.relay_chunk_bytes)
        if self._has_missed_quorum():
            self._fallback_count = min(max(2, 2 * self._fallback_count), MAX_FALLBACK_COUNT)
        self._start_node(
            ROOT_NODE, chunks, poll_number, self._fallback_count, unreachable, handle_reply
        )

    def list_downstream_peers(self) -> list[int]:
        """Return the peers that this one must tell when the decision is chosen.

        Each peer is told by two others, so neither a lost relay nor a lost packet delays it.
        """
        own_node = self._layout.get_node(self._index)
        children = () if own_node is None else self._layout.get_child_nodes(own_node)
        servers = {child: self._layout.ranked[child] for child in children}
        bypassed: list[int] = []
        for broadcast in self._broadcasts.values():
            servers |= broadcast.servers
            bypassed += itertools.chain.from_iterable(broadcast.bypassed_servers.values())
        standby_children = () if own_node is None else self._layout.list_standby_children(own_node)
        return [*servers.values(), *bypassed, *(self._layout.ranked[n] for n in standby_children)]

    def probe_children(self, start_time: float) -> None:
        """Find out which inner nodes below this peer will need a substitute."""
        layout, own_node = self._layout, self._layout.get_node(self._index)
        nodes = [ROOT_NODE] if ROOT_NODE in self._broadcasts else []
        for node in nodes if own_node is None else (*nodes, own_node):
            for child in filter(layout.get_child_nodes, layout.get_child_nodes(node)):
                self._detector.select_responder(layout.iterate_node_candidates(child), start_time)

    def has_proposal(self) -> bool:
        """Return whether at least the start of a proposal has arrived."""
        return any(broadcast.is_accept for broadcast in self._broadcasts.values())

    def get_transfer_deadline(self) -> float:
        """Return until when the proposal that is arriving in chunks is worth waiting for."""
        times = [
            broadcast.transfer_time + self._detector.delays.get_delay(broadcast.source)
            for broadcast in self._broadcasts.values()
            if not (broadcast.chunks.is_complete or broadcast.source in self._detector.suspected)
        ]
        timeout = self._detector.hedge_timeout_seconds
        return (
            max(times, default=-math.inf)
            + timeout / 2
            + compute_chunk_wait(timeout, self.tail_count)
        )

    def handle_request(self, sender: int, message: RelayRequest) -> None:
        node, request = message.node, message.request
        self._layout.check_node(node)

        def send_reply(reply: RelayReply) -> None:
            subtree = Subset.from_subtree(self._layout, node)
            self._outbox.send_message(sender, reply.convert_sets(subtree.pack_set))

        is_accept, current = isinstance(request, Accept), self._broadcasts.get(node)
        position = (request.ballot, is_accept, message.poll_number)
        if current is None or position > current.position:
            if current is not None and self._should_defer(current, sender):
                self._outbox.count_mark(Mark.BALLOT_DEFERRED)
                return  # another ballot would waste the transfer; the sender repeats its request
            chunks = ChunkedRequest(request, message.tail_count, message.entry_hash)
            self._start_node(
                node,
                chunks,
                message.poll_number,
                message.fallback_count,
                message.unreachable,
                send_reply,
            )
            self._broadcasts[node].source = sender
        elif position == current.position:
            current.send_reply = send_reply
            current.expiry = self._clock.now + self._timing.demand_lease_seconds
            if not message.fallback_count:
                self._stop_fallbacks(current)
            self._pass_on_replies(current)
            self._clock.schedule_tick()
        else:  # of the current ballot, only a proposer that is resumed from a snapshot awaits this
            higher_ballot = current.ballot if self._index in self._acceptors else None
            refusal = Reply(request.ballot, higher_ballot=higher_ballot)
            send_reply(
                RelayReply(
                    self._height,
                    node,
                    is_accept,
                    refusal,
                    NO_PEERS,
                    True,
                    poll_number=message.poll_number,
                )
            )

    def handle_chunk(self, sender: int, chunk: RelayChunk) -> None:
        broadcast = self._broadcasts.get(chunk.node)
        if (
            broadcast is not None
            and broadcast.ballot == chunk.ballot
            and broadcast.chunks.add_chunk(chunk.index, chunk.data)
        ):
            broadcast.source, broadcast.transfer_time = sender, self._clock.now
            self._postpone_requests(sender)
            for child, server in broadcast.servers.items():
                self._send_chunks(broadcast, child, server, start=chunk.index)
                broadcast.retries.postpone_send(child)
            if broadcast.servers and broadcast.chunks.is_complete:
                broadcast.is_delivery_due = True  # the last chunk leaves before labels are decoded
                self._clock.schedule_check(self._clock.now)
            else:
                self._deliver_request(broadcast)

    def handle_reply(self, sender: int, message: RelayReply) -> None:
        broadcast = self._broadcasts.get(self._layout.get_parent_node(message.node))
        position = (message.reply.ballot, message.is_accept, message.poll_number)
        if broadcast is not None and position == broadcast.position:
            if message.chunk_count > broadcast.chunks.tail_count:
                return  # an endless transfer would defer every other proposer
            subtree = Subset.from_subtree(self._layout, message.node)
            message = message.convert_sets(subtree.unpack_set)
            broadcast.unreachable |= message.unreachable
            has_responders = message.reply.responders.members - broadcast.reply.responders.members
            if has_chunks := message.chunk_count > broadcast.chunk_counts.get(message.node, 0):
                broadcast.transfer_time = self._clock.now
                self._postpone_requests(sender)
            if has_responders or has_chunks:
                broadcast.retries.postpone_send(message.node)
            broadcast.chunk_counts[message.node] = message.chunk_count
            if message.node in broadcast.withheld_nodes:
                broadcast.withheld_nodes.remove(message.node)
                self._send_chunks(broadcast, message.node, sender, start=message.chunk_count)
            broadcast.evidence |= message.evidence
            is_complete = message.is_complete and not self._bypass_server(
                broadcast, sender, message
            )
            self._merge_reply(broadcast, message.node, message.reply, is_complete)

    def check_timeouts(self) -> None:
        for broadcast in list(self._broadcasts.values()):
            if broadcast.is_delivery_due:
                broadcast.is_delivery_due = False
                self._deliver_request(broadcast)
            if broadcast.pending_nodes and (
                broadcast.node == ROOT_NODE or self._clock.now < broadcast.expiry
            ):
                self._forward_request(broadcast)
            if self._clock.check_deadline(broadcast.reply_time):
                self._pass_on_replies(broadcast)

    def _has_missed_quorum(self) -> bool:
        """Return whether this peer's last broadcast has ended with too few replies."""
        last = self._broadcasts.get(ROOT_NODE)
        if last is None or last.pending_nodes or last.reply.higher_ballot is not None:
            return False
        return not self._has_quorum(last)

    def _has_quorum(self, broadcast: _Broadcast) -> bool:
        return self._layout.fleet_rule.is_quorum(broadcast.reply.responders, broadcast.unreachable)

    def _stop_fallbacks(self, broadcast: _Broadcast) -> None:
        """Repeat the request with a `fallback_count` of 0, since the root has a quorum.

        Each further server of a node tries the further servers of its children. So the time until
        all have missed a stopped peer grows exponentially with the depth of the tree.
        """
        if broadcast.fallback_count:
            broadcast.fallback_count, broadcast.retries = 0, self._detector.create_retries()
            self._clock.schedule_check(self._clock.now)

    def _bypass_server(self, broadcast: _Broadcast, sender: int, reply: RelayReply) -> bool:
        """Give a child node to another server if `sender` has missed peers: it may lack links.

        Return whether the node stays pending after the complete `reply`.
        """
        node, layout = reply.node, self._layout
        bypassed = broadcast.bypassed_servers.get(node, [])
        if sender in bypassed:
            return True
        missed = reply.unreachable - broadcast.reply.responders.members
        missed -= broadcast.shared_suspicions | PeerSet.from_indices([layout.ranked[node]])
        if not missed or len(bypassed) >= max(1, broadcast.fallback_count):
            return False
        is_owner = broadcast.node in (ROOT_NODE, layout.get_node(self._index))
        if not broadcast.fallback_count:  # a few missed peers have probably stopped
            children = self._collect_child_acceptors(node)
            missed &= children
            if sender == self._index or not is_owner or 2 * len(missed) <= len(children):
                return False
        # An outbound-only peer connects to the standby, and to the first candidate that it reaches.
        candidates = list(layout.iterate_node_candidates(node))
        is_authorized = is_owner or self._index in layout.iterate_node_candidates(broadcast.node)
        if is_authorized and self._are_dialable(missed):
            candidates.insert(0, self._index)
        bypassed = broadcast.bypassed_servers[node] = [*bypassed, sender]
        broadcast.fallbacks[node] = [peer for peer in candidates if peer not in bypassed]
        self._outbox.count_mark(Mark.RELAY_BYPASSED)
        self._clock.schedule_check(self._clock.now)
        return True

    def _collect_child_acceptors(self, node: int) -> PeerSet:
        peers = (self._layout.ranked[child] for child in self._layout.get_child_nodes(node))
        return PeerSet.from_indices(peers) & self._acceptors

    def _are_dialable(self, peers: PeerSet) -> bool:
        return all(peer in self._layout.placement.servers for peer in peers)

    def _postpone_requests(self, peer: int) -> None:
        """Requests to `peer` and its replies queue behind the chunks of the other nodes."""
        for broadcast in self._broadcasts.values():
            for child, server in broadcast.servers.items():
                if server == peer:
                    broadcast.retries.postpone_send(child)

    def _should_defer(self, broadcast: _Broadcast, sender: int) -> bool:
        """Return whether `broadcast` is a transfer in progress from another peer than `sender`."""
        return (
            self._clock.now < broadcast.transfer_time + self._timing.transfer_timeout_seconds
            and bool(broadcast.pending_nodes)
            and broadcast.source != sender
            and broadcast.source not in self._detector.suspected
        )

    def _start_node(
        self,
        node: int,
        chunks: ChunkedRequest,
        poll_number: int,
        fallback_count: int,
        suspicions: PeerSet,
        send_reply: Callable[[RelayReply], None],
    ) -> None:
        pending_nodes = set(self._layout.get_child_nodes(node))
        if not isinstance(chunks.head, Accept):  # intermittent peers need only the labels
            pending_nodes = {n for n in pending_nodes if self._layout.ranked[n] in self._acceptors}
        broadcast = self._broadcasts[node] = _Broadcast(
            node,
            chunks,
            send_reply,
            Reply(chunks.head.ballot),
            pending_nodes,
            self._detector.create_retries(),
            poll_number,
            fallback_count,
        )
        if (accepted_chunks := self._find_accepted_chunks(chunks)) is not None:
            broadcast.chunks = accepted_chunks
            is_substitute = self._acceptor.state.log.ballot == chunks.head.ballot
            if broadcast.is_chosen or not is_substitute:
                broadcast.withheld_nodes = set(pending_nodes)
        broadcast.shared_suspicions = suspicions
        broadcast.start_time = self._clock.now
        if not broadcast.chunks.is_complete:
            broadcast.transfer_time = self._clock.now
        broadcast.expiry = self._clock.now + self._timing.demand_lease_seconds
        self._detector.adopt_suspicions(suspicions)
        if node == self._layout.get_node(self._index):
            pending_nodes.add(node)
        elif node != ROOT_NODE:
            self._outbox.count_mark(Mark.RELAY_SUBSTITUTED)
            broadcast.unreachable = PeerSet.from_indices([self._layout.ranked[node]])
        if not broadcast.chunks.is_complete and self._layout.get_child_nodes(node):
            self._pass_on_replies(broadcast)  # the parent's probe would wait behind the chunks
        self._forward_request(broadcast)
        self._deliver_request(broadcast)

    def _find_accepted_chunks(self, chunks: ChunkedRequest) -> ChunkedRequest | None:
        """Return the complete request, if this peer has accepted its proposal in any ballot."""
        head, entries = chunks.head, self._acceptor.state.log.entries
        if not (isinstance(head, Accept) and entries):
            return None
        accept = Accept(head.ballot, head.start, entries)
        accepted = ChunkedRequest.split_request(accept, self._settings.relay_chunk_bytes)
        return accepted if accepted.tail and accepted.entry_hash == chunks.entry_hash else None

    def _deliver_request(self, broadcast: _Broadcast) -> None:
        """Pass the request to this peer's acceptor, if this is its own node and all is here."""
        node = broadcast.node
        if not broadcast.chunks.is_complete:
            self._schedule_reply(broadcast, PROGRESS_REPLY_DELAY_SECONDS)
        elif node in broadcast.pending_nodes:
            request = broadcast.chunks.assemble_request()
            if not broadcast.is_accept:
                broadcast.evidence |= self._build_evidence()
            self._acceptor.handle_request(
                request,
                lambda reply: self._merge_reply(broadcast, node, reply, is_complete=True),
                broadcast.is_chosen,
            )

    def _forward_request(self, broadcast: _Broadcast) -> None:
        # An Accept carries the labels, and can take seconds to reach a whole subtree.
        delay = self._timing.max_retry_delay_seconds if broadcast.is_accept else None
        for child in sorted(broadcast.pending_nodes - {broadcast.node}):
            server = self._select_server(broadcast, child)
            if server is None:
                owner = PeerSet.from_indices([self._layout.ranked[child]])
                broadcast.unreachable |= owner & self._acceptors
                self._merge_reply(broadcast, child, broadcast.reply, is_complete=True)
            elif broadcast.retries.should_transmit(child, server, delay):
                if broadcast.servers.get(child) != server:
                    broadcast.servers[child], broadcast.chunk_counts[child] = server, 0
                suspicions = broadcast.shared_suspicions
                if not self._layout.get_child_nodes(child):
                    suspicions = NO_PEERS
                chunks = broadcast.chunks
                message = RelayRequest(
                    self._height,
                    child,
                    chunks.head,
                    suspicions,
                    chunks.tail_count,
                    chunks.entry_hash,
                    poll_number=broadcast.poll_number,
                    fallback_count=broadcast.fallback_count,
                )
                self._outbox.send_message(server, message)
                self._send_chunks(broadcast, child, server, start=broadcast.chunk_counts[child])

    def _select_server(self, broadcast: _Broadcast, child: int) -> int | None:
        """Probe the server of a subtree until it has answered; later probes wait behind chunks.

        A large proposal is hedged only for the top level, whose subtrees the quorum may need.
        """
        if child in broadcast.fallbacks:
            return self._detector.select_peer(broadcast.fallbacks[child])
        layout, server = self._layout, broadcast.servers.get(child)
        candidates = layout.iterate_node_candidates(child)
        if server is not None and self._detector.was_heard_since(server, broadcast.start_time):
            return self._detector.select_peer(itertools.chain([server], candidates))
        is_large = broadcast.chunks.tail_count > LARGE_CHUNK_COUNT
        if is_large and self._are_dialable(self._collect_child_acceptors(child)):
            first = list(itertools.islice(candidates, 3))  # the spare comes before the standby
            candidates = itertools.chain(first[:1], first[:0:-1], candidates)
        is_urgent = broadcast.node == ROOT_NODE or (
            broadcast.is_accept and broadcast.chunks.tail_count <= CHEAP_CHUNK_COUNT
        )
        is_probed = is_urgent and bool(layout.get_child_nodes(child))
        return self._detector.select_peer(candidates, broadcast.start_time if is_probed else None)

    def _send_chunks(self, broadcast: _Broadcast, child: int, server: int, start: int) -> None:
        if child in broadcast.withheld_nodes:
            return
        for index, data in enumerate(broadcast.chunks.tail[start:], start):
            chunk = RelayChunk(self._height, child, broadcast.ballot, index, data)
            self._outbox.send_message(server, chunk)

    def _merge_reply(
        self, broadcast: _Broadcast, node: int, reply: Reply, is_complete: bool
    ) -> None:
        broadcast.reply = broadcast.reply.merge(reply)
        if is_complete:
            broadcast.pending_nodes.discard(node)
        is_poll_root = broadcast.node == ROOT_NODE and not broadcast.is_accept
        if is_poll_root and broadcast.fallback_count and self._has_quorum(broadcast):
            self._stop_fallbacks(broadcast)
        if broadcast.node == ROOT_NODE or not broadcast.pending_nodes:
            self._pass_on_replies(broadcast)
        else:
            # A poll can wait for many handshakes, and each partial reply repeats the earlier ones.
            age = 0 if broadcast.is_accept else self._clock.now - broadcast.start_time
            delay = min(age * POLL_REPLY_DELAY_SHARE, PROGRESS_REPLY_DELAY_SECONDS)
            self._schedule_reply(broadcast, max(delay, PARTIAL_REPLY_DELAY_SECONDS))

    def _schedule_reply(self, broadcast: _Broadcast, delay: float) -> None:
        broadcast.reply_time = min(broadcast.reply_time, self._clock.now + delay)
        self._clock.schedule_check(broadcast.reply_time)

    def _pass_on_replies(self, broadcast: _Broadcast) -> None:
        broadcast.reply_time = math.inf
        broadcast.send_reply(
            RelayReply(
                self._height,
                broadcast.node,
                broadcast.is_accept,
                broadcast.reply,
                broadcast.unreachable - broadcast.reply.responders.members,
                is_complete=not broadcast.pending_nodes,
                evidence=broadcast.evidence,
                poll_number=broadcast.poll_number,
                chunk_count=len(broadcast.chunks.tail),
            )
        )
