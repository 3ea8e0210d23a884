"""Selects the peer that serves each child node of a broadcast: its owner, or a substitute."""

import itertools
from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import (
    RelayReply,
)
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.services.routing.broadcast import Broadcast
from tallynet.protocol.services.routing.chunked_request import (
    CHEAP_CHUNK_COUNT,
)

# With more chunks, a standby that serves two nodes is slower than a spare that must connect first.
LARGE_CHUNK_COUNT = 24


class RelayServers:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        is_released_holder: Callable[[int], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._chunk_bytes = epoch.settings.relay_chunk_bytes
        self._detector = detector
        self._layout = epoch.layout
        self._is_released_holder = is_released_holder

    def probe_children(self, node: int, start_time: float) -> None:
        """Find out which inner nodes below `node` will need a substitute."""
        tree = self._layout.tree
        for child in filter(tree.get_child_nodes, tree.get_child_nodes(node)):
            self._detector.select_responder(self._layout.iterate_node_candidates(child), start_time)

    def select_server(self, broadcast: Broadcast, child: int, needs_chunks: bool) -> int | None:
        """Probe the server of a subtree until it has answered, and later if its connection stalls.

        If a probe waits long behind the first chunks for the other children, a large proposal is
        hedged only for the top level, whose subtrees the quorum may need.
        """
        if child in broadcast.fallbacks:
            return self._detector.select_peer(broadcast.fallbacks[child])
        layout, server = self._layout, broadcast.servers.get(child)
        candidates = layout.iterate_node_candidates(child)
        if server is not None and self._detector.was_heard_since(server, broadcast.start_time):
            is_inner = bool(layout.tree.get_child_nodes(child))
            is_probed = broadcast.is_accept and is_inner and self._check_stall(server)
            wait_start = broadcast.start_time if is_probed else None
            return self._detector.select_peer(itertools.chain([server], candidates), wait_start)
        is_large = broadcast.chunks.count_full_chunks(self._chunk_bytes) > LARGE_CHUNK_COUNT
        if is_large and needs_chunks and self._are_dialable(self._collect_child_acceptors(child)):
            first = list(itertools.islice(candidates, 3))  # the spare comes before the standby
            candidates = itertools.chain(first[:1], first[:0:-1], candidates)
        is_cheap = broadcast.chunks.count_full_chunks(self._chunk_bytes) <= CHEAP_CHUNK_COUNT
        queue_seconds = self._chunk_bytes * layout.tree.seconds_per_byte
        is_prompt = 2 * queue_seconds <= self._detector.hedge_timeout_seconds
        is_urgent = broadcast.node == ROOT_NODE or (broadcast.is_accept and (is_cheap or is_prompt))
        is_probed = is_urgent and bool(layout.tree.get_child_nodes(child))
        return self._detector.select_peer(candidates, broadcast.start_time if is_probed else None)

    def bypass_server(self, broadcast: Broadcast, sender: int, reply: RelayReply) -> bool:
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
            # Only a poll that reaches a released cell's holder can recover its votes.
            is_needed = not broadcast.is_accept and any(map(self._is_released_holder, missed))
            is_many = 2 * len(missed) > len(children)
            if sender == self._index or not is_owner or not (is_needed or is_many):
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

    def _check_stall(self, server: int) -> bool:
        """Ping `server` if it is silent, and return whether TCP gets no acknowledgement from it.

        Unlike a pong, that does not wait behind the chunks of a slow connection.
        """
        detector = self._detector
        deadline = detector.get_heard_time(server) + detector.hedge_timeout_seconds / 2
        if server == self._index or self._clock.now < deadline:
            return False
        detector.survey_peers([server])
        return detector.is_stalled(server)

    def _collect_child_acceptors(self, node: int) -> PeerSet:
        peers = (self._layout.ranked[child] for child in self._layout.tree.get_child_nodes(node))
        return PeerSet.from_indices(peers)

    def _are_dialable(self, peers: PeerSet) -> bool:
        return all(peer in self._layout.placement.servers for peer in peers)
