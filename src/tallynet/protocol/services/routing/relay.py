"""Carries the proposer's requests down the relay tree, and the merged replies back up.

A node of the tree is served by its owner or, if the owner is suspected, by a substitute. Replies
are sets, so merging one twice or along two paths is harmless.
"""

import itertools
import math
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from tallynet.consensus.messages import Accept, Ballot, Prepare, Reply, Request
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.relay import (
    ChunkRequest,
    RelayChunk,
    RelayReply,
    RelayRequest,
)
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.handover import HandoverEvidence
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.acceptors import FleetAcceptor
from tallynet.protocol.services.routing.broadcast import Broadcast
from tallynet.protocol.services.routing.chosen_chunks import ChosenChunks
from tallynet.protocol.services.routing.chunk_fetcher import ChunkFetcher
from tallynet.protocol.services.routing.chunked_request import (
    CHEAP_CHUNK_COUNT,
    ChunkedRequest,
    compute_chunk_wait,
    select_chunk_bytes,
)
from tallynet.protocol.services.routing.proposal_sender import ProposalSender
from tallynet.protocol.services.routing.relay_replies import RelayReplies
from tallynet.protocol.services.routing.relay_servers import RelayServers

# Each broadcast that ends without a quorum doubles the `fallback_count` of the next, up to this.
MAX_FALLBACK_COUNT = 8
# A peer sends chunks to one child of another parent, and to one more for each so many of its own.
CHILDREN_PER_SUBSCRIBER = 4
MAX_EARLY_REQUEST_COUNT = 16  # a `ChunkRequest` can reach its source before the Accept does


class Relay:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        acceptor: FleetAcceptor,
        build_evidence: Callable[[Prepare], HandoverEvidence],
        is_released_holder: Callable[[int], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = epoch.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = epoch.height
        self._layout = epoch.layout
        self._acceptor = acceptor
        self._build_evidence = build_evidence
        self._servers = RelayServers(environment, detector, epoch, is_released_holder)
        self._replies = RelayReplies(environment, epoch)
        self._sender = ProposalSender(environment, epoch)
        self._fetcher = ChunkFetcher(environment, detector, epoch)
        self._broadcasts: dict[int, Broadcast] = {}  # the newest, by node
        self._early_requests: dict[int, ChunkRequest] = {}  # by sender; they await the Accept
        self._fallback_count = 0  # of the broadcasts that this peer starts
        self._was_reset = False  # see `reset_fallbacks`

    @property
    def tail_count(self) -> int:
        """The size of the largest request, in chunks of `relay_chunk_bytes` after the first."""
        size, broadcasts = self._settings.relay_chunk_bytes, self._broadcasts.values()
        return max((item.chunks.count_full_chunks(size) for item in broadcasts), default=0)

    @property
    def delivery_seconds(self) -> float:
        """The time since the last proposal began to arrive, up to the ping timeout."""
        times = (item.start_time for item in self._broadcasts.values() if item.is_accept)
        seconds = self._clock.now - max(times, default=self._clock.now)
        return min(seconds, self._timing.ping_timeout_seconds)

    def start_broadcast(
        self,
        request: Request,
        unreachable: PeerSet,
        handle_reply: Callable[[RelayReply], None],
        poll_number: int = 0,
    ) -> None:
        chunks = self._split_request(request)
        if self._has_missed_quorum():
            self._fallback_count = min(max(2, 2 * self._fallback_count), MAX_FALLBACK_COUNT)
        self._start_node(
            ROOT_NODE, chunks, poll_number, self._fallback_count, unreachable, handle_reply
        )

    def reset_fallbacks(self) -> None:
        """A healed partition explains the missed quorums, and fallbacks would repeat the chunks.

        Only the first call has an effect, since peers with partial links return repeatedly.
        """
        if not self._was_reset:
            self._fallback_count, self._was_reset = 0, True

    def list_downstream_peers(self) -> list[int]:
        """Return the peers that this one must tell when the decision is chosen.

        Each peer is told by two others, so neither a lost relay nor a lost packet delays it.
        """
        own_node = self._layout.get_node(self._index)
        # A child that seemed unreachable may be running, and its lost parent may have no standby.
        nodes = [*self._broadcasts] if own_node is None else [own_node, *self._broadcasts]
        children = itertools.chain.from_iterable(map(self._layout.tree.get_child_nodes, nodes))
        servers = {child: self._layout.ranked[child] for child in children}
        bypassed: list[int] = []
        for broadcast in self._broadcasts.values():
            servers |= broadcast.servers
            bypassed += itertools.chain.from_iterable(broadcast.bypassed_servers.values())
        standby_children = (
            () if own_node is None else self._layout.tree.list_standby_children(own_node)
        )
        return [*servers.values(), *bypassed, *(self._layout.ranked[n] for n in standby_children)]

    def probe_children(self, start_time: float) -> None:
        """Find out which inner nodes below this peer will need a substitute."""
        own_node = self._layout.get_node(self._index)
        nodes = [ROOT_NODE] if ROOT_NODE in self._broadcasts else []
        for node in nodes if own_node is None else (*nodes, own_node):
            self._servers.probe_children(node, start_time)

    def find_silent_nodes(self) -> PeerSet:
        """Return the inner nodes of which no child has accepted this peer's own proposal."""
        root = self._broadcasts.get(ROOT_NODE)
        if root is None or not root.is_accept:
            return NO_PEERS
        tree = self._layout.tree
        owners = np.asarray(self._layout.ranked[: tree.node_count])
        return tree.find_silent_nodes(root.reply.responders.members.test_indices(owners))

    def get_idle_deadline(self) -> float:
        """Return when the decision is overdue, if the start of a proposal has arrived."""
        times = (
            max(item.start_time, item.transfer_time) + self._detector.delays.get_delay(item.source)
            for item in self._broadcasts.values()
            if item.is_accept and item.node != ROOT_NODE
        )
        seconds = self._timing.retry_delay_seconds
        return max(times, default=math.inf) + seconds + compute_chunk_wait(seconds, self.tail_count)

    def handle_decided(self) -> None:
        self._fetcher.handle_decided()

    def record_label_transfer(self) -> None:
        """Call it when a `Final` ends the height."""
        if (own := self._get_own_broadcast()) is not None and own.is_accept:
            self._fetcher.record_transfer(own)

    def export_chunks(self) -> ChosenChunks | None:
        if (own := self._get_own_broadcast()) is None or not self._is_large(own):
            return None
        return ChosenChunks(self._outbox, self._height, own.ballot, own.chunks.tail)

    def end_broadcasts(self) -> None:
        """The height is decided, or another attempt continues it with another acceptor."""
        self._sender.flush_parts()
        for broadcast in self._broadcasts.values():
            broadcast.is_ended = True

    def has_proposal(self) -> bool:
        """Return whether at least the start of a proposal has arrived."""
        return any(broadcast.is_accept for broadcast in self._broadcasts.values())

    def is_proposer_sending(self) -> bool:
        """Return whether a proposer's next chunk is due here. Its answers wait behind the rest."""
        start_time = self._clock.now - self._timing.ping_timeout_seconds
        return any(
            not broadcast.chunks.is_complete
            and broadcast.transfer_time > start_time
            and broadcast.source == broadcast.ballot.peer
            and broadcast.source not in self._detector.refusing
            for broadcast in self._broadcasts.values()
        )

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
        self._layout.tree.check_node(node)

        def send_reply(reply: RelayReply) -> None:
            subtree = Subset.from_subtree(self._layout, node)
            self._outbox.send_message(sender, reply.convert_sets(subtree.pack_set))

        is_accept, current = isinstance(request, Accept), self._broadcasts.get(node)
        position = (request.ballot, is_accept, message.poll_number)
        if current is None or position > current.position:
            chunks = ChunkedRequest(request, message.tail_count, message.entry_hash)
            self._start_node(
                node,
                chunks,
                message.poll_number,
                message.fallback_count,
                message.unreachable,
                send_reply,
            )
            current = self._broadcasts[node]
            current.source = sender
            if node == self._layout.get_node(self._index) and self._is_large(current):
                self._fetcher.start_transfer(current)
            if is_accept:
                self._serve_early_requests()
                # For `get_idle_deadline`.
                self._clock.schedule_check(self._clock.now + self._timing.retry_delay_seconds)
        elif position == current.position:
            current.send_reply, current.sent_logs = send_reply, ()
            current.expiry = self._clock.now + self._timing.demand_lease_seconds
            if not message.fallback_count:
                self._stop_fallbacks(current)
            self._replies.send_reply(current)
            self._clock.schedule_tick()
        else:  # of the current ballot, only a proposer that is resumed from a snapshot awaits this
            higher_ballot = current.ballot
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
            return
        if message.is_redirected:
            self._fetcher.handle_redirection(sender, current)

    def handle_chunk_request(self, sender: int, request: ChunkRequest) -> None:
        """Another parent's child is served only by a peer that is ahead of it, and has capacity."""
        node, tree = request.node, self._layout.tree
        if node != self._layout.get_node(sender):
            raise RemoteProtocolError(f"peer {sender} does not own node {node}")
        broadcast = self._broadcasts.get(tree.get_parent_node(node))
        if broadcast is not None and node in broadcast.redirected_nodes:
            broadcast.redirected_nodes.remove(node)
        else:
            broadcast = self._find_transfer(request.ballot)
            is_early = broadcast is None and request.ballot >= self._acceptor.state.promised
            if is_early and len(self._early_requests) < MAX_EARLY_REQUEST_COUNT:
                self._early_requests[sender] = request
                return
            if broadcast is None or not self._can_serve(broadcast, request):
                self._outbox.send_message(sender, request.build_refusal())
                return
            broadcast.subscribers[node] = sender
        self._send_chunks(broadcast, node, sender, request.start, is_repeated=True)

    def handle_chunk(self, sender: int, chunk: RelayChunk) -> None:
        if not chunk.data:
            self._fetcher.handle_refusal(sender)
            return
        broadcast = self._broadcasts.get(chunk.node)
        if (
            broadcast is not None
            and broadcast.ballot == chunk.ballot
            and broadcast.chunks.add_chunk(chunk.index, chunk.data)
        ):
            self._postpone_requests(sender)
            for other in [b for b in self._broadcasts.values() if b.chunks is broadcast.chunks]:
                self._pass_chunk(other, sender, chunk.index)

    def _pass_chunk(self, broadcast: Broadcast, sender: int, index: int) -> None:
        broadcast.source, broadcast.transfer_time = sender, self._clock.now
        self._fetcher.handle_chunk(broadcast)
        receivers = broadcast.subscribers | broadcast.servers
        for child, server in receivers.items():
            self._send_chunks(broadcast, child, server, start=index, is_repeated=False)
            broadcast.pending_request.postpone_send(child)
        if receivers and broadcast.chunks.is_complete:
            # The last chunk leaves before the labels are decoded.
            self._clock.call_at(self._clock.now, partial(self._deliver_request, broadcast))
        else:
            self._deliver_request(broadcast)

    def handle_reply(self, sender: int, message: RelayReply) -> None:
        broadcast = self._broadcasts.get(self._layout.tree.get_parent_node(message.node))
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
                broadcast.pending_request.postpone_send(message.node)
            broadcast.chunk_counts[message.node] = message.chunk_count
            if message.node in broadcast.withheld_nodes:
                broadcast.withheld_nodes.remove(message.node)
                self._send_chunks(
                    broadcast, message.node, sender, message.chunk_count, is_repeated=True
                )
            broadcast.evidence |= message.evidence
            is_complete = message.is_complete and not self._servers.bypass_server(
                broadcast, sender, message
            )
            self._merge_reply(broadcast, message.node, message.reply, is_complete)

    def check_timeouts(self) -> None:
        for broadcast in list(self._broadcasts.values()):
            if broadcast.pending_nodes and (
                broadcast.node == ROOT_NODE or self._clock.now < broadcast.expiry
            ):
                self._forward_request(broadcast)

    def _has_missed_quorum(self) -> bool:
        """Return whether this peer's last broadcast has ended with too few replies."""
        last = self._broadcasts.get(ROOT_NODE)
        if last is None or last.pending_nodes or last.reply.higher_ballot is not None:
            return False
        return not self._has_quorum(last)

    def _has_quorum(self, broadcast: Broadcast) -> bool:
        return self._layout.fleet_rule.is_quorum(broadcast.reply.responders, broadcast.unreachable)

    def _stop_fallbacks(self, broadcast: Broadcast) -> None:
        """Repeat the request with a `fallback_count` of 0, since the root has a quorum.

        Each further server of a node tries the further servers of its children. So the time until
        all have missed a stopped peer grows exponentially with the depth of the tree.
        """
        if broadcast.fallback_count:
            broadcast.fallback_count, broadcast.pending_request = 0, PendingRequest(self._detector)
            self._clock.schedule_check(self._clock.now)

    def _postpone_requests(self, peer: int) -> None:
        """Requests to `peer` and its replies queue behind the chunks of the other nodes."""
        for broadcast in self._broadcasts.values():
            for child, server in broadcast.servers.items():
                if server == peer:
                    broadcast.pending_request.postpone_send(child)

    def _start_node(
        self,
        node: int,
        chunks: ChunkedRequest,
        poll_number: int,
        fallback_count: int,
        suspicions: PeerSet,
        send_reply: Callable[[RelayReply], None],
    ) -> None:
        pending_nodes = set(self._layout.tree.get_child_nodes(node))
        if chunks.tail_count and node != ROOT_NODE:  # it may have arrived for another node
            known = (item.chunks for item in self._broadcasts.values() if item.node != node)
            key = (chunks.head, chunks.tail_count, chunks.entry_hash)
            chunks = next((c for c in known if (c.head, c.tail_count, c.entry_hash) == key), chunks)
        if node in self._broadcasts:
            self._broadcasts[node].is_ended = True
        broadcast = self._broadcasts[node] = Broadcast(
            node,
            chunks,
            send_reply,
            Reply(chunks.head.ballot),
            pending_nodes,
            PendingRequest(self._detector),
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
            if self._should_redirect(broadcast):
                broadcast.redirected_nodes = set(pending_nodes)
        self._apply_plan(broadcast)
        is_slow = self._detector.delays.is_uplink_overstated and not fallback_count
        if is_slow and node != ROOT_NODE and self._is_large(broadcast):
            broadcast.redirected_nodes = pending_nodes - {node}
        if not broadcast.chunks.is_complete and self._layout.tree.get_child_nodes(node):
            self._replies.send_reply(broadcast)  # the parent's probe would wait behind the chunks
        self._forward_request(broadcast)
        self._deliver_request(broadcast)

    def _get_own_broadcast(self) -> Broadcast | None:
        own_node = self._layout.get_node(self._index)
        return None if own_node is None else self._broadcasts.get(own_node)

    def _serve_early_requests(self) -> None:
        requests, self._early_requests = self._early_requests, {}
        for sender, request in requests.items():
            self.handle_chunk_request(sender, request)

    def _find_transfer(self, ballot: Ballot) -> Broadcast | None:
        """Return an Accept of `ballot`, if possible that of this peer's own node."""
        items = filter(None, (self._get_own_broadcast(), *self._broadcasts.values()))
        return next((item for item in items if item.is_accept and item.ballot == ballot), None)

    def _apply_plan(self, broadcast: Broadcast) -> None:
        """Redirect the children that have another source, and the substitutes, which need none."""
        children = self._layout.tree.get_child_nodes(broadcast.node)
        if not (children and (sources := self._fetcher.plan_sources(broadcast))):
            return
        broadcast.has_plan = True
        planned_server = self._fetcher.find_planned_server(broadcast, broadcast.node)
        for child in children:
            if (source := sources.get(child)) == self._index:
                broadcast.redirected_nodes.discard(child)
            elif source != planned_server:
                broadcast.redirected_nodes.add(child)

    def _is_large(self, broadcast: Broadcast) -> bool:
        size = self._settings.relay_chunk_bytes
        return broadcast.chunks.count_full_chunks(size) > CHEAP_CHUNK_COUNT

    def _can_serve(self, own: Broadcast, request: ChunkRequest) -> bool:
        if self._detector.delays.is_uplink_overstated:
            return False
        sources = self._fetcher.plan_sources(own)
        if sources.get(request.node) == self._index:
            return True
        subscribers = [node for node in own.subscribers if sources.get(node) != self._index]
        limit = 1 + len(self._layout.tree.get_child_nodes(own.node)) // CHILDREN_PER_SUBSCRIBER
        is_ahead = not request.start or request.start < len(own.chunks.tail)
        return is_ahead and len(subscribers) < limit

    def _should_redirect(self, broadcast: Broadcast) -> bool:
        """After a missed quorum or in an outage, the other sources may be unreachable too."""
        own_node, own = self._layout.get_node(self._index), self._get_own_broadcast()
        is_relay = own_node is not None and bool(self._layout.tree.get_child_nodes(own_node))
        idle_time = self._clock.now - self._detector.hedge_timeout_seconds
        has_ended = own is not None and own.is_accept and own.transfer_time < idle_time
        is_busy = (is_relay or ROOT_NODE in self._broadcasts) and not has_ended
        is_first = not (broadcast.fallback_count or broadcast.withheld_nodes)
        return is_busy and is_first and self._is_large(broadcast) and not self._detector.has_outage

    def _split_request(self, request: Request) -> ChunkedRequest:
        limit, tree = self._settings.relay_chunk_bytes, self._layout.tree
        return ChunkedRequest.split_request(request, select_chunk_bytes(request, limit, tree))

    def _find_accepted_chunks(self, chunks: ChunkedRequest) -> ChunkedRequest | None:
        """Return the complete request, if this peer has accepted its proposal in any ballot."""
        head, entries = chunks.head, self._acceptor.state.log.entries
        if not (isinstance(head, Accept) and entries):
            return None
        accept = Accept(head.ballot, head.start, entries)
        accepted = self._split_request(accept)
        return accepted if accepted.tail and accepted.entry_hash == chunks.entry_hash else None

    def _deliver_request(self, broadcast: Broadcast) -> None:
        """Pass the request to this peer's acceptor, if this is its own node and all is here."""
        node = broadcast.node
        if not broadcast.chunks.is_complete:
            self._replies.handle_partial_request(broadcast)
        elif node in broadcast.pending_nodes and not broadcast.is_ended:
            request = broadcast.chunks.assemble_request()
            if isinstance(request, Prepare):
                broadcast.evidence |= self._build_evidence(request)
            self._acceptor.handle_request(
                request,
                lambda reply: self._merge_reply(broadcast, node, reply, is_complete=True),
                broadcast.is_chosen,
            )

    def _forward_request(self, broadcast: Broadcast) -> None:
        # An Accept carries the labels, and can take seconds to reach a whole subtree.
        delay = self._timing.max_retry_delay_seconds if broadcast.is_accept else None
        transfers = []
        for child in sorted(broadcast.pending_nodes - {broadcast.node}):
            owner = self._layout.ranked[child]
            # The plan has other sources for the children of such a node.
            is_omitted = broadcast.has_plan and owner in broadcast.shared_suspicions
            server = self._servers.select_server(broadcast, child, needs_chunks=not is_omitted)
            if server is None:
                broadcast.unreachable |= PeerSet.from_indices([owner])
                self._merge_reply(broadcast, child, broadcast.reply, is_complete=True)
            elif broadcast.pending_request.is_due(server, child, delay):
                is_repeated = broadcast.servers.get(child) == server
                # Only the first request to the expected receiver of the redirection lacks chunks.
                if is_omitted:
                    is_expected = server != owner and not is_repeated
                else:
                    is_expected = server == owner and child not in broadcast.servers
                    is_expected &= broadcast.has_plan or server != self._index
                if not is_expected:
                    broadcast.redirected_nodes.discard(child)
                if not is_repeated:
                    broadcast.servers[child], broadcast.chunk_counts[child] = server, 0
                suspicions = broadcast.shared_suspicions
                if not (broadcast.has_plan or self._layout.tree.get_child_nodes(child)):
                    suspicions = NO_PEERS
                chunks = broadcast.chunks
                message = RelayRequest(
                    self._height,
                    child,
                    self._build_forwarded_request(broadcast),
                    suspicions,
                    chunks.tail_count,
                    chunks.entry_hash,
                    poll_number=broadcast.poll_number,
                    fallback_count=broadcast.fallback_count,
                    is_redirected=child in broadcast.redirected_nodes,
                )
                self._sender.send_part(broadcast, server, message)
                transfers.append((child, server, is_repeated))
        for child, server, is_repeated in transfers:  # a request would wait behind these chunks
            self._send_chunks(broadcast, child, server, broadcast.chunk_counts[child], is_repeated)

    def _build_forwarded_request(self, broadcast: Broadcast) -> Request:
        """This peer's own promise carries its accepted proposal, so its children's need not."""
        request, log = broadcast.chunks.head, self._acceptor.state.log
        is_own = broadcast.node == self._layout.get_node(self._index)
        if is_own and isinstance(request, Prepare) and log.version > request.known_log.version:
            return replace(request, known_log=log.log_id)
        return request

    def _send_chunks(
        self, broadcast: Broadcast, child: int, server: int, start: int, is_repeated: bool
    ) -> None:
        if child in broadcast.withheld_nodes or child in broadcast.redirected_nodes:
            return
        sent_counts, key = (
            broadcast.chunks.sent_counts,
            (server, self._detector.get_session(server)),
        )
        start = start if is_repeated else max(start, sent_counts.get(key, 0))
        sent_counts[key] = len(broadcast.chunks.tail)
        for index, data in enumerate(broadcast.chunks.tail[start:], start):
            chunk = RelayChunk(self._height, child, broadcast.ballot, index, data)
            self._sender.send_part(broadcast, server, chunk)

    def _merge_reply(
        self, broadcast: Broadcast, node: int, reply: Reply, is_complete: bool
    ) -> None:
        broadcast.reply = broadcast.reply.merge(reply)
        if is_complete:
            broadcast.pending_nodes.discard(node)
        is_poll_root = broadcast.node == ROOT_NODE and not broadcast.is_accept
        if is_poll_root and broadcast.fallback_count and self._has_quorum(broadcast):
            self._stop_fallbacks(broadcast)
        self._replies.handle_merge(broadcast)
