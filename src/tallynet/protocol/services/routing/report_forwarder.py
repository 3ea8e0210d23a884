"""The inner nodes of the router's tree.

A forwarder merges the reports of its group, and splits the proposer's requests, so the proposer's
messages grow only with the number of its children. Only the two ends of the tree retransmit. A
forwarder sends a message again only to another peer, or after its connection has failed.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.timing import MIN_BATCH_DELAY_SECONDS
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    InputLost,
    RouteRefused,
    TallyProgress,
)
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.services.routing.cell_reports import merge_reports
from tallynet.protocol.services.routing.router import Router

# Otherwise, so many children of a node report in each `Timing.retry_delay_seconds`.
PROGRESS_REPORT_COUNT = 2

_Node = tuple[int, PeerSet]  # a level and a group


@dataclass
class _MergedReports:
    state: CellReport
    unsent: CellReport | None = None
    expiry: float = 0.0
    change_time: float = 0.0  # of anything but the admitted votes
    has_unsent_change: bool = True
    send_time: float = -math.inf
    destination: tuple[int, int] | None = None  # the last recipient, and its session


@dataclass
class _Delivery:
    message: CloseRequest | InputLost | TallyProgress
    start_time: float
    expiry: float
    recipients: set[int] = field(default_factory=set)


class ReportForwarder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        router: Router,
        has_proposal: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = epoch.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = epoch.height
        self._layout = epoch.layout
        self._router = router
        self._has_proposal = has_proposal
        self._reports: dict[tuple[_Node, PeerSet], _MergedReports] = {}  # and by `skipped`
        self._requesters: dict[_Node, tuple[int, float]] = {}  # the last one, and its expiry
        self._deliveries: dict[tuple[type, _Node], _Delivery] = {}  # by the receiving node
        self._recent: list[tuple[CloseRequest | RouteRefused, float]] = []  # with arrival times

    def handle_report(self, report: CellReport) -> None:
        self._outbox.count_mark(Mark.CELL_MESSAGE_FORWARDED)
        key = (self._get_node(report.level, report.cells), report.skipped)
        report, now = replace(report, level=report.level + 1), self._clock.now
        if (merged := self._reports.get(key)) is None:
            merged = self._reports[key] = _MergedReports(report, change_time=now)
        old, new = merged.state, merge_reports(self._layout, merged.state, report)
        if replace(old, admitted=new.admitted) != new:
            merged.change_time, merged.has_unsent_change = now, True
        # The proposer acts at the quorum and at the target, which the groups reach together.
        for percent in (self._settings.quorum_percent, self._settings.target_participation_percent):
            if (
                len(old.admitted)
                < self._compute_voter_fraction(key[0], percent)
                <= len(new.admitted)
            ):
                merged.has_unsent_change = True
        merged.state, merged.expiry = new, now + self._timing.demand_lease_seconds
        unsent = merged.unsent
        merged.unsent = report if unsent is None else merge_reports(self._layout, unsent, report)
        self._advance_reports(key)

    def handle_close_request(self, sender: int, request: CloseRequest) -> None:
        self._outbox.count_mark(Mark.CELL_MESSAGE_FORWARDED)
        node, now = self._get_node(request.level, request.cells), self._clock.now
        self._requesters[node] = (sender, now + self._timing.max_request_gap_seconds)
        if (merged := self._reports.get((node, NO_PEERS))) is not None:
            self._answer_requester(node, merged, merged.state)
        level, expiry = request.level - 1, now + self._timing.demand_lease_seconds
        for group, cells in self._router.split_cells(level, self._select_new_cells(request)):
            key = (CloseRequest, (level, group))
            delivery = _Delivery(replace(request, level=level, cells=cells), now, expiry)
            self._deliveries[key] = delivery
            self._advance_delivery(key)

    def handle_loss(self, message: InputLost) -> None:
        """Pass on one loss at a time: any is a cause to abort, and all are repeated."""
        level, now, timing = message.level + 1, self._clock.now, self._timing
        key = (InputLost, (level, self._router.get_group(level, message.cell_index)))
        last = self._deliveries.get(key)
        if (
            last
            and isinstance(last.message, InputLost)
            and last.message.is_final > message.is_final
        ):
            last = None  # a read must not displace the reports of the open round
        if last is None or now >= last.start_time + timing.retry_delay_seconds / 2:
            expiry = now + timing.abort_timeout_seconds
            self._deliveries[key] = _Delivery(replace(message, level=level), now, expiry)
            self._advance_delivery(key)

    def handle_progress(self, message: TallyProgress) -> None:
        """Pass on one report of the group until its delivery has expired."""
        level, now = message.level + 1, self._clock.now
        key = (TallyProgress, (level, self._router.get_group(level, message.cell_index)))
        if key not in self._deliveries:
            expiry = now + self._timing.retry_delay_seconds
            self._deliveries[key] = _Delivery(replace(message, level=level), now, expiry)
            self._advance_delivery(key)

    def handle_refusal(self, refusal: RouteRefused) -> None:
        if not (refusal := replace(refusal, cells=self._select_new_cells(refusal))).cells:
            return
        if refusal.proposer is not None:
            self._router.send_to_reporters(replace(refusal, level=refusal.level - 1))
        elif requester := self._requesters.get(self._get_node(refusal.level, refusal.cells)):
            self._outbox.send_message(requester[0], replace(refusal, level=refusal.level + 1))

    def check_timeouts(self) -> None:
        now = self._clock.now
        self._reports = {key: item for key, item in self._reports.items() if now < item.expiry}
        self._deliveries = {k: item for k, item in self._deliveries.items() if now < item.expiry}
        for report_key in list(self._reports):
            self._advance_reports(report_key)
        for delivery_key in list(self._deliveries):
            self._advance_delivery(delivery_key)

    def _select_new_cells(self, message: CloseRequest | RouteRefused) -> PeerSet:
        """Return the cells of `message` for which no copy has arrived recently.

        Where peers disagree about who serves a node, copies would multiply at each level.
        """
        now, lifetime = self._clock.now, self._timing.retry_delay_seconds / 2
        self._recent = [item for item in self._recent if now < item[1] + lifetime]
        cells = message.cells
        for recent, _ in self._recent:  # a message to this peer itself has no tag
            if recent == replace(message, cells=recent.cells, chain_tag=recent.chain_tag):
                cells -= recent.cells
        if cells:
            self._recent.append((message, now))
        return cells

    def _get_node(self, level: int, cells: PeerSet) -> _Node:
        return level, self._router.get_group(level, cells.get_lowest())

    def _compute_voter_fraction(self, node: _Node, percent: int) -> int:
        """Cells have equal numbers of voters, to within two."""
        voter_count = len(self._layout.ranked) * len(node[1]) // len(self._layout.cells)
        return compute_fraction(voter_count, percent)

    def _compute_progress_interval(self, node: _Node) -> float:
        (level, group), router, timing = node, self._router, self._timing
        sibling_count = len(router.get_group(level + 1, group.get_lowest())) / len(group)
        interval = timing.retry_delay_seconds * max(1, sibling_count / PROGRESS_REPORT_COUNT)
        return min(interval, timing.max_retry_delay_seconds)

    def _advance_reports(self, key: tuple[_Node, PeerSet]) -> None:
        merged, (node, skipped) = self._reports[key], key
        state = merged.state
        self._clock.schedule_tick()
        is_awaited = not (state.waiting_cells or self._has_proposal())
        wait_start = merged.change_time if is_awaited else None
        recipient = self._router.select_server(state.level, state.cells, skipped, wait_start)
        if recipient is None:
            del self._reports[key]
            self.handle_refusal(RouteRefused(self._height, node[0], state.cells, self._index))
            return
        destination = (recipient, self._detector.get_session(recipient))
        if destination != merged.destination:
            merged.destination, merged.unsent, merged.has_unsent_change = destination, state, True
        interval = MIN_BATCH_DELAY_SECONDS
        if not merged.has_unsent_change:
            interval = self._compute_progress_interval(node)
        if merged.unsent is not None and self._clock.check_deadline(merged.send_time + interval):
            self._router.send_report(recipient, merged.unsent)
            if not skipped:
                self._answer_requester(node, merged, merged.unsent)
            merged.unsent, merged.has_unsent_change = None, False
            merged.send_time = self._clock.now

    def _answer_requester(self, node: _Node, merged: _MergedReports, report: CellReport) -> None:
        """The reports of `node` may go to another peer than the one that requests of it."""
        requester, expiry = self._requesters.get(node, (self._index, -math.inf))
        if self._clock.now < expiry and requester != (merged.destination or (None,))[0]:
            self._router.send_report(requester, replace(report, is_answer=True))

    def _advance_delivery(self, key: tuple[type, _Node]) -> None:
        delivery, (level, group) = self._deliveries[key], key[1]
        message, recipient = delivery.message, self._router.select_server(level, group)
        self._clock.schedule_tick()
        if isinstance(message, CloseRequest) and not delivery.recipients:
            self._router.send_to_reporters(message, excluded_peer=recipient)
        if recipient is None:
            del self._deliveries[key]
            if isinstance(message, CloseRequest):
                self.handle_refusal(RouteRefused(self._height, level + 1, message.cells))
        elif recipient not in delivery.recipients:
            delivery.recipients.add(recipient)
            self._outbox.send_message(recipient, message)
