"""Carries the cells' reports up to the proposer, and its directives down, with bounded fan-in.

With up to `merge_radix` cells, cell leaders and the proposer talk directly. With more, a tree of
*forwarders* lies between them. Level 0 are the cell leaders, and the top level is the proposer.
Any peer that is addressed forwards, and only the two ends retransmit.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from tallynet.protocol.context import Context, Retries
from tallynet.protocol.history import Epoch
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import (
    Answer,
    CellReport,
    CellUnreachable,
    Directive,
    ForwardedAnswer,
    ForwardedDirective,
    Route,
)
from tallynet.protocol.partition import mix_integers
from tallynet.protocol.serialization import RemoteProtocolError


def send_answer(context: Context, route: Route, answer: Answer) -> None:
    """Send `answer` back to the peer at which the message with this `route` started."""
    message = ForwardedAnswer(context.height, route[1:], answer) if route[1:] else answer
    context.send_message(route[0], message)


class Router:
    def __init__(self, context: Context, epoch: Epoch) -> None:
        self._context = context
        self._height = epoch.height
        self._layout = epoch.layout
        self._radix = context.settings.merge_radix
        self._top_level = 1
        while self._radix**self._top_level < len(epoch.layout.cells):
            self._top_level += 1
        self._retries = Retries(context)
        # By (level, cell): the forwarders that have delivered a directive, each with an expiry.
        self._directive_senders: dict[tuple[int, int], dict[int, float]] = defaultdict(dict)
        # The last message of each cell, level and direction, with its expiry. It is forwarded again
        # if its recipient fails.
        self._messages: dict[tuple[object, ...], tuple[CellReport | ForwardedDirective, float]] = {}

    def is_complete(self, route: Route) -> bool:
        """Return whether a message that has passed `route` is at the other end of the tree."""
        return len(route) >= self._top_level

    def iterate_candidates(self, level: int, cell_index: int) -> Iterator[int]:
        if level == 0:
            return self._layout.cells[cell_index].iterate_leaders(self._height)
        if level == self._top_level:
            return self._layout.iterate_proposers(self._height)
        return self._layout.iterate_workers(mix_integers(level, cell_index // self._radix**level))

    def is_usual_route(self, route: Route, cell_index: int) -> bool:
        """Return whether each peer of `route` after the first is its level's first candidate."""
        levels = reversed(range(self._top_level - 1))
        return route[1:] == tuple(next(self.iterate_candidates(n, cell_index)) for n in levels)

    def record_directive(self, sender: int, level: int, cell_index: int) -> None:
        """Report to `sender` too for a while: it reaches a proposer, and the usual peer may not."""
        if level + 1 < self._top_level:
            expiry = self._context.now + self._context.timing.demand_lease
            self._directive_senders[level, cell_index][sender] = expiry

    def select_report_recipients(self, report: CellReport) -> list[int]:
        """Return the first reachable candidate and, after each blocked one, the next."""
        context, level, selected = self._context, len(report.route), list[int]()
        while not selected or selected[-1] in report.blocked_proposers:
            candidates = self.iterate_candidates(level + 1, report.cell_index)
            if (
                peer := context.detector.select_peer(p for p in candidates if p not in selected)
            ) is None:
                break
            selected.append(peer)
        senders = self._directive_senders[level, report.cell_index].items()
        return selected + [p for p, expiry in senders if context.now < expiry and p not in selected]

    def select_directive_recipient(self, cell_index: int, route: Route = ()) -> int | None:
        level = self._top_level - 1 - len(route)
        return self._context.detector.select_peer(self.iterate_candidates(level, cell_index))

    def send_directive(
        self, peer: int, cell_index: int, directive: Directive, route: Route = ()
    ) -> None:
        is_leader = self.is_complete((self._context.index, *route))
        message = (
            directive
            if is_leader
            else ForwardedDirective(self._height, cell_index, route, directive)
        )
        self._context.send_message(peer, message)

    def handle_message(self, sender: int, message: CellReport | ForwardedDirective) -> None:
        context, route = self._context, (sender, *message.route)
        if message.cell_index >= len(self._layout.cells) or self.is_complete(route):
            raise RemoteProtocolError(
                f"cell {message.cell_index} has no forwarder at level {len(route)}"
            )
        context.count_mark(Mark.CELL_MESSAGE_FORWARDED)
        if isinstance(message, ForwardedDirective):
            self.record_directive(sender, self._top_level - len(route), message.cell_index)
        key, message = (
            (type(message), message.cell_index, len(route)),
            replace(message, route=route),
        )
        self._messages[key] = (message, context.now + context.timing.demand_lease)
        self._forward_message(key, message, is_new=True)

    def check_timeouts(self) -> None:
        for key, (message, expiry) in list(self._messages.items()):
            if self._context.now < expiry:
                self._forward_message(key, message, is_new=False)
            else:
                del self._messages[key]

    def _forward_message(
        self, key: tuple[object, ...], message: CellReport | ForwardedDirective, is_new: bool
    ) -> None:
        context = self._context
        context.schedule_tick()
        if isinstance(message, CellReport):
            for rank, peer in enumerate(self.select_report_recipients(message)):
                if self._retries.claim_send((key, rank), peer, math.inf) or is_new:
                    context.send_message(peer, message)
        elif (
            recipient := self.select_directive_recipient(message.cell_index, message.route)
        ) is None:
            del self._messages[key]
            send_answer(context, message.route, CellUnreachable(self._height, message.cell_index))
        elif self._retries.claim_send(key, recipient, math.inf) or is_new:
            self.send_directive(recipient, message.cell_index, message.directive, message.route)
