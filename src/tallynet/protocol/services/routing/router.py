"""Carries the cells' reports up to the proposer, and its close requests down, with bounded fan-in.

With up to `merge_radix` cells, cell leaders and the proposer talk directly. With more, a tree of
*forwarders* lies between them. Level 0 are the cell leaders, and the top level is the proposer.
Any peer that is addressed forwards, to one peer of the next level. Only the two ends retransmit.
An answer returns on the route of its message, so one working direction connects the two ends.
"""

from collections.abc import Hashable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.messages.reports import (
    CellReport,
    CellUnreachable,
    CloseRequest,
    ForwardedReply,
    ProposerBlocked,
    Route,
    RoutedReply,
)
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.records.serialization import RemoteProtocolError


def send_routed_reply(environment: Environment, route: Route, reply: RoutedReply) -> None:
    """Send `reply` back to the peer at which the message with this `route` started."""
    if isinstance(reply, CellReport | CloseRequest):
        path = (environment.identity.index, *route)
        reply = replace(reply, route=path[:-2][::-1])  # without its last sender and its receiver
    forward_reply(environment.outbox, reply.height, route, reply)


def forward_reply(outbox: Outbox, height: int, route: Route, reply: RoutedReply) -> None:
    message = ForwardedReply(height, route[1:], reply) if route[1:] else reply
    outbox.send_message(route[0], message)


class _Delivery(NamedTuple):
    """A message that is forwarded again if a recipient fails, but never twice to one peer."""

    message: CellReport | CloseRequest
    expiry: float
    recipients: set[int]


class Router:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = epoch.height
        self._layout = epoch.layout
        self._radix = environment.identity.settings.merge_radix
        self.top_level = 1
        while self._radix**self.top_level < len(epoch.layout.cells):
            self.top_level += 1
        self._deliveries: dict[Hashable, _Delivery] = {}  # the last of each kind and origin

    def is_complete(self, route: Route) -> bool:
        """Return whether a message that has passed `route` is at the other end of the tree."""
        return len(route) >= self.top_level

    def is_usual_route(self, route: Route, cell_index: int) -> bool:
        """Return whether each peer of `route` after the first is its level's first candidate."""
        levels = reversed(range(self.top_level - 1))
        return route[1:] == tuple(next(self.iterate_candidates(n, cell_index)) for n in levels)

    def iterate_candidates(self, level: int, cell_index: int) -> Iterator[int]:
        if level == 0:
            return self._layout.cells[cell_index].iterate_leaders(self._height)
        if level == self.top_level:
            return self._layout.iterate_proposers(self._height)
        return self._layout.iterate_workers(mix_integers(level, cell_index // self._radix**level))

    def select_recipient(
        self, message: CellReport | CloseRequest, wait_start: float | None = None
    ) -> int | None:
        detector, hop_count = self._detector, len(message.route) + 1
        if isinstance(message, CloseRequest):
            level = self.top_level - hop_count
            return detector.select_peer(self.iterate_candidates(level, message.cell_index))
        candidates = self.iterate_candidates(hop_count, message.cell_index)
        return detector.select_peer(
            (peer for peer in candidates if peer not in message.skipped), wait_start
        )

    def forward_message(self, route: Route, message: CellReport | CloseRequest) -> None:
        if message.cell_index >= len(self._layout.cells):
            raise RemoteProtocolError(f"cell_index is {message.cell_index}; there are fewer cells")
        self._outbox.count_mark(Mark.CELL_MESSAGE_FORWARDED)
        skipped_count = len(message.skipped) if isinstance(message, CellReport) else None
        key = (message.cell_index, len(route), route[-1], skipped_count)
        expiry = self._clock.now + self._timing.demand_lease_seconds
        self._deliveries[key] = _Delivery(replace(message, route=route), expiry, set())
        self._advance_delivery(key)

    def check_timeouts(self) -> None:
        for key, delivery in list(self._deliveries.items()):
            if self._clock.now < delivery.expiry:
                self._advance_delivery(key)
            else:
                del self._deliveries[key]

    def _advance_delivery(self, key: Hashable) -> None:
        message, _, recipients = self._deliveries[key]
        self._clock.schedule_tick()
        if (recipient := self.select_recipient(message)) is None:
            del self._deliveries[key]
            send_routed_reply(self._environment, message.route, self._build_refusal(message))
        elif recipient not in recipients:
            recipients.add(recipient)
            self._outbox.send_message(recipient, message)

    def _build_refusal(self, message: CellReport | CloseRequest) -> RoutedReply:
        if isinstance(message, CloseRequest):
            return CellUnreachable(self._height, message.cell_index)
        return ProposerBlocked(self._height, self._index)
