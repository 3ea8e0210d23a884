"""Fetches the chunks of a large proposal from another peer than the parent in the relay tree.

A substitute that sent them to all children of a lost relay would take twice as long for these and
for its own. So it *redirects* them, and each asks a different peer: that of the request's plan
(placement/chunk_sources.py), if the proposer knew of the loss. A peer whose source falls silent
during the transfer does the same. See journal/decisions/large-proposals.md.
"""

import itertools
import math
import statistics
from collections.abc import Iterator, Mapping

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.relay import ChunkRequest
from tallynet.protocol.placement.chunk_sources import find_node_server, plan_chunk_sources
from tallynet.protocol.placement.delegation import iterate_delegates
from tallynet.protocol.placement.relay_tree import ROOT_NODE
from tallynet.protocol.services.routing.broadcast import Broadcast
from tallynet.protocol.services.routing.chunked_request import CHEAP_CHUNK_COUNT
from tallynet.protocol.versions import VERSION_8

CANDIDATE_COUNT = 6
SOURCE_COUNT = 2  # besides the sender of the request, which is the last source
# A transfer has stalled after a hedge timeout and this multiple of its longest interval so far.
INTERVAL_MULTIPLE = 2


class ChunkFetcher:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._detector = detector
        self._epoch = epoch
        self._broadcast: Broadcast | None = None  # the one of this peer's own node
        self._sources: list[int] | None = None  # those not asked yet; None until one is needed
        self._redirector: int | None = None
        self._is_planned_source_asked = False
        self._progress_time = 0.0  # of the last chunk or request
        self._max_interval_seconds = 0.0
        self._intervals: list[float] = []  # the seconds before each chunk
        self._check_time = math.inf
        self._is_chosen = False
        self._is_urgent = False  # from the decision until the next request

    def plan_sources(self, broadcast: Broadcast) -> Mapping[int, int]:
        """Return the source peer by node, or nothing if the chunks follow the tree's edges.

        After a missed quorum, a planned source may have no link to its receiver.
        """
        settings = self._epoch.settings
        is_large = (
            broadcast.chunks.count_full_chunks(settings.relay_chunk_bytes) > CHEAP_CHUNK_COUNT
        )
        if not is_large or broadcast.fallback_count or settings.cluster_version < VERSION_8:
            return {}
        proposer, unreachable = broadcast.ballot.peer, broadcast.shared_suspicions
        return plan_chunk_sources(self._epoch.layout, proposer, unreachable)

    def find_planned_server(self, broadcast: Broadcast, node: int) -> int:
        if node == ROOT_NODE:
            return broadcast.ballot.peer
        return find_node_server(self._epoch.layout, node, broadcast.shared_suspicions)

    def start_transfer(self, broadcast: Broadcast) -> None:
        self._broadcast, self._sources, self._redirector = broadcast, None, None
        self._progress_time, self._is_planned_source_asked = self._clock.now, False
        self._max_interval_seconds, self._intervals = self._estimate_chunk_seconds(), []

    def handle_redirection(self, sender: int, broadcast: Broadcast) -> None:
        if broadcast is self._broadcast and self._redirector != sender:
            self._redirector = sender
            if self._sources is None and not broadcast.chunks.is_complete:
                self._request_chunks(broadcast)
            self._schedule_check()

    def handle_chunk(self, broadcast: Broadcast) -> None:
        """Only a transfer that has begun can stall: the first chunk shows the links' speed."""
        if broadcast is self._broadcast:
            self._intervals.append(seconds := self._clock.now - self._progress_time)
            if self._sources is None:
                self._max_interval_seconds = max(self._max_interval_seconds, seconds)
            self._progress_time = self._clock.now
            self._schedule_check()

    def handle_refusal(self, sender: int) -> None:
        """Ask the next source. Waiting would take a hedge timeout and the delay of `sender`."""
        broadcast = self._broadcast
        if broadcast is None or broadcast.is_ended or broadcast.chunks.is_complete:
            return
        if sender == broadcast.source and self._request_chunks(broadcast):
            self._schedule_check()

    def handle_decided(self) -> None:
        """The client now waits for this transfer alone, so one request skips the hedge timeout."""
        if not self._is_chosen:
            self._is_chosen = self._is_urgent = True
            self._schedule_check()

    def record_transfer(self, own: Broadcast) -> None:
        """`own` has brought a `Final`. The median ignores the stalls that a lost source causes."""
        delays = self._detector.delays
        if own is not self._broadcast:  # its labels were small
            delays.record_label_transfer(0)
        elif self._intervals:
            delays.record_label_transfer(statistics.median(self._intervals) * own.chunks.tail_count)

    def _estimate_chunk_seconds(self) -> float:
        return self._epoch.settings.relay_chunk_bytes * self._epoch.layout.tree.seconds_per_byte

    def _compute_deadline(self, broadcast: Broadcast) -> float:
        detector = self._detector
        deadline = self._progress_time + INTERVAL_MULTIPLE * self._max_interval_seconds
        deadline += detector.delays.proposal_delay_seconds
        if self._is_urgent and self._is_stall_visible(broadcast):
            return deadline
        is_answered = detector.was_heard_since(broadcast.source, self._progress_time)
        if is_answered and self._sources is None and not broadcast.chunks.tail:
            return math.inf  # the planned source is running, and the links' speed is unknown
        return (
            deadline + detector.hedge_timeout_seconds + detector.delays.get_delay(broadcast.source)
        )

    def _is_stall_visible(self, broadcast: Broadcast) -> bool:
        """Without a chunk, only a request that is older than a round trip shows a stall."""
        seconds = self._clock.now - self._progress_time
        return bool(broadcast.chunks.tail) or 3 * seconds >= self._detector.hedge_timeout_seconds

    def _schedule_check(self) -> None:
        broadcast = self._broadcast
        if broadcast is None or broadcast.chunks.is_complete:
            return
        if (time := self._compute_deadline(broadcast)) < self._check_time:
            self._check_time = time
            self._clock.call_at(time, self._check_transfer)

    def _check_transfer(self) -> None:
        self._check_time, broadcast = math.inf, self._broadcast
        if broadcast is None or broadcast.is_ended or broadcast.chunks.is_complete:
            return
        if self._clock.now < self._compute_deadline(broadcast) or self._request_chunks(broadcast):
            self._schedule_check()

    def _request_chunks(self, broadcast: Broadcast) -> bool:
        """Ask the next source. Return False if none is left."""
        if (source := self._select_source(broadcast)) is None:
            return False
        self._progress_time = broadcast.transfer_time = self._clock.now
        self._is_urgent, broadcast.source, start = False, source, len(broadcast.chunks.tail)
        request = ChunkRequest(self._epoch.height, broadcast.node, broadcast.ballot, start)
        self._outbox.send_message(source, request)
        self._outbox.count_mark(Mark.CHUNKS_REQUESTED)
        return True

    def _select_source(self, broadcast: Broadcast) -> int | None:
        if not self._is_planned_source_asked and self._redirector is not None:
            self._is_planned_source_asked = True
            planned = self.plan_sources(broadcast).get(broadcast.node)
            parent = self._epoch.layout.tree.get_parent_node(broadcast.node)
            # If that server were running, it would have sent the chunks with its request.
            if planned is not None and planned != self.find_planned_server(broadcast, parent):
                self._detector.send_ping(planned)  # its first chunk can take much longer
                return planned
        if self._sources is None:
            self._sources = [*itertools.islice(self._iterate_sources(broadcast), SOURCE_COUNT)]
        if self._sources:
            return self._sources.pop(0)
        source, self._redirector = self._redirector, None
        return source

    def _iterate_sources(self, broadcast: Broadcast) -> Iterator[int]:
        """A leaf is connected to its delegates. A relay's delegate could be in its own subtree."""
        layout, node = self._epoch.layout, broadcast.node
        parent = layout.tree.get_parent_node(node)
        if parent == ROOT_NODE:  # a stalled root has no more chunks for any other peer either
            return
        candidates: Iterator[int]
        if layout.tree.get_child_nodes(node) or (cell := layout.get_cell(self._index)) is None:
            candidates = (layout.ranked[item] for item in layout.tree.list_other_parents(node))
        else:
            candidates = iterate_delegates(layout, cell, self._epoch.height, self._index)
        excluded = (self._index, layout.ranked[parent], broadcast.source, self._redirector)
        min_kbps = 8 / 1000 / layout.tree.seconds_per_byte  # the rate of one child's transfer
        candidates = itertools.filterfalse(broadcast.shared_suspicions.__contains__, candidates)
        for peer in itertools.islice(candidates, CANDIDATE_COUNT):
            is_fast = layout.placement.get_rate(peer) >= min_kbps
            if is_fast and peer not in excluded and peer not in self._detector.suspected:
                yield peer
