"""Sends the parts of a proposal at the rate of the uplink, those for further relays first.

If servers are scarce, each has dozens of children. Their TCP windows together overflow its queue,
and a relay whose connection then backs off delays its whole subtree. In any other fleet, and
without a registered rate, nothing is paced. See journal/decisions/few-servers.md.
"""

import math
from typing import NamedTuple

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.relay import RelayChunk, RelayRequest
from tallynet.protocol.placement.placement import MAX_KBPS
from tallynet.protocol.services.routing.broadcast import Broadcast

# The sender runs ahead of the link by at most this, and continues when half of it is left.
BURST_SECONDS = 0.2
UPLINK_FRACTION = 0.93  # the rest is for headers, acknowledgements and replies


class _Part(NamedTuple):
    is_for_leaf: bool
    chunk_index: int  # -1 for the request
    message: RelayRequest | RelayChunk
    broadcast: Broadcast


class ProposalSender:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._layout = epoch.layout
        member = epoch.registry.members.get(self._index)
        kbps = member.uplink_kbps if member and epoch.layout.placement.has_few_servers else 0
        # A measurement of `MAX_KBPS` is only a lower bound.
        self._seconds_per_byte = 0 if kbps in (0, MAX_KBPS) else 8 / 1000 / UPLINK_FRACTION / kbps
        # By recipient, then by node and chunk index, in the order of sending.
        self._queues: dict[int, dict[tuple[int, int], _Part]] = {}
        self._idle_time = -math.inf  # when the uplink has sent the earlier parts, by its rate

    def send_part(
        self, broadcast: Broadcast, server: int, message: RelayRequest | RelayChunk
    ) -> None:
        """A repetition replaces the part that is still queued."""
        index = message.index if isinstance(message, RelayChunk) else -1
        is_for_leaf = not self._layout.tree.get_child_nodes(message.node)
        part = _Part(is_for_leaf, index, message, broadcast)
        if not (self._seconds_per_byte and broadcast.is_accept) or server == self._index:
            self._transmit_part(server, part)
            return
        if not self._queues:  # after this event, so that all of its parts compete
            self._clock.call_at(self._clock.now, self._send_burst)
        queue = self._queues.setdefault(server, {})
        queue.pop(key := (message.node, index), None)
        queue[key] = part

    def flush_parts(self) -> None:
        """Call it before the decision is announced: a child would otherwise fetch the labels."""
        while self._queues:
            self._send_next_part()

    def _send_burst(self) -> None:
        self._idle_time = max(self._idle_time, self._clock.now)
        while self._queues and self._idle_time < self._clock.now + BURST_SECONDS:
            self._idle_time += self._send_next_part() * self._seconds_per_byte
        if self._queues:
            self._clock.call_at(self._idle_time - BURST_SECONDS / 2, self._send_burst)

    def _send_next_part(self) -> int:
        """Return the number of the proposal's bytes that it has sent."""
        server, queue = min(self._queues.items(), key=lambda item: next(iter(item[1].values()))[:2])
        part = queue.pop(next(iter(queue)))
        if not queue:
            del self._queues[server]
        message, broadcast = part.message, part.broadcast
        if broadcast.is_ended:
            return 0
        self._transmit_part(server, part)
        broadcast.pending_request.postpone_send(message.node)
        return len(message.data) if isinstance(message, RelayChunk) else broadcast.chunks.head_bytes

    def _transmit_part(self, server: int, part: _Part) -> None:
        self._outbox.send_message(server, part.message)
        is_last = part.chunk_index == part.broadcast.chunks.tail_count - 1
        if is_last and part.broadcast.is_accept and not part.is_for_leaf:
            self._outbox.send_trailer(server)
