"""The proposer's view of the cells: when to close them, and when an attempt cannot finish."""

import math

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.reports import (
    CellReport,
    CellUnreachable,
    ClosedSetLost,
    CloseRequest,
    ClosingStage,
    Route,
    VoteLost,
)
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import Final
from tallynet.protocol.records.progress import Progress, describe_missing_quorum
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import Uplinks
from tallynet.protocol.services.routing.router import Router, send_routed_reply
from tallynet.protocol.services.tallying.height_states import HeightState
from tallynet.tally.labels import encode_labels
from tallynet.tally.vector import compute_vector_digest


class Supervisor:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        height_state: HeightState,
        router: Router,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self.admitted = NO_PEERS
        self.unreachable = NO_PEERS  # by the latest reports
        self.uplinks: Uplinks = {}
        self._epoch = height_state.epoch
        self._cells = height_state.epoch.layout.cells
        self._quorum = height_state.epoch.registry.compute_quorum(self._settings)
        self._height_state = height_state
        self._router = router
        self._retries = detector.create_retries()
        self._reports: dict[int, CellReport] = {}  # the latest, by cell
        self._routes: dict[int, Route] = {}  # by cell: to the last leader that could commit
        self._checksums: dict[int, int] = {}  # by closed cell
        self._leaderless_cells: set[int] = set()
        self._stage = ClosingStage.OPEN
        self._shared = NO_PEERS  # the suspicions that the tasks were last given
        self._progress: Progress | None = None  # as last sent to the cells
        self._loss = ("", -math.inf)  # what the tally lacks, and when that was last reported
        # When each condition began to hold.
        self._voting_time = self._quorum_time = self._closed_time = math.inf
        self._progress_time = self._sharing_time = -math.inf
        self._poll_time = math.inf  # since when polls find a quorum that the reports deny

    @property
    def is_voting(self) -> bool:
        return self._voting_time < math.inf

    @property
    def is_closing(self) -> bool:
        return self._stage is not ClosingStage.OPEN or self._closed_time < math.inf

    @property
    def has_quorum(self) -> bool:
        return self._quorum_time < math.inf

    @property
    def quorum_age_seconds(self) -> float:
        return max(0.0, self._clock.now - self._quorum_time)

    @property
    def reachable(self) -> PeerSet:
        return self._epoch.registry.indices - self.unreachable

    @property
    def is_quorum_reachable(self) -> bool:
        return len(self.reachable) >= self._quorum

    @property
    def needs_poll(self) -> bool:
        """Whether the tally has long been held up by reports of a minority, which may be wrong."""
        deadline = self._closed_time + self._timing.minority_report_timeout_seconds
        return self._clock.now > deadline and not self._is_quorum_stable

    @property
    def returned_count(self) -> int:
        return sum(report.returned_count for report in self._reports.values())

    @property
    def _is_quorum_stable(self) -> bool:
        """Whether a quorum is reachable without the peers that have just returned."""
        return len(self.reachable) - self.returned_count >= self._quorum

    def record_poll(self, has_quorum: bool) -> None:
        is_refuted = has_quorum and self.needs_poll
        self._poll_time = min(self._poll_time, self._clock.now) if is_refuted else math.inf

    def handle_report(self, route: Route, report: CellReport) -> None:
        index = report.cell_index
        voters = report.admitted | report.unreachable | PeerSet.from_indices(report.uplinks)
        if index >= len(self._cells) or not voters <= self._cells[index].voters:
            raise RemoteProtocolError(f"the report does not fit cell {index}")
        self._reports[index] = report
        self.unreachable = (self.unreachable - self._cells[index].voters) | report.unreachable
        self.admitted |= report.admitted  # committed, so it holds whichever leader reports it
        self.uplinks = self.uplinks | report.uplinks
        self._leaderless_cells.discard(index)
        if not report.is_blocked:
            self._routes[index] = route
        if report.is_voting:
            self._voting_time = min(self._voting_time, self._clock.now)
        if report.closed_set_checksum is not None:
            self._checksums[index] = report.closed_set_checksum
            if len(self._checksums) == len(self._cells):
                self._closed_time = min(self._closed_time, self._clock.now)

    def handle_unreachable_cell(self, sender: int, message: CellUnreachable) -> None:
        if message.cell_index >= len(self._cells):
            raise RemoteProtocolError(f"cell_index is {message.cell_index}; there are fewer cells")
        self._add_leaderless_cell(message.cell_index)

    def handle_lost_vote(self, sender: int, message: VoteLost) -> None:
        reason = f"the vote of peer {message.voter} has too few reachable fragments to be rebuilt"
        self._loss = (reason, self._clock.now)

    def handle_lost_closed_set(self, sender: int, message: ClosedSetLost) -> None:
        reason = f"no reachable peer has the closed set of cell {message.cell_index}"
        self._loss = (reason, self._clock.now)

    def check_timeouts(self) -> None:
        if not self.is_voting:
            return
        self._check_closing()
        self._send_close_requests()
        self._demand_tally()

    def build_final(self) -> tuple[Final, bytes] | None:
        """Return the outcome and the encoded labels, once they cover exactly the closed sets."""
        output = self._height_state.runner.get_output(self._epoch.graph.root)
        if output is None or output.labels is None or self._closed_time == math.inf:
            return None
        closed_set_checksums = tuple(self._checksums[cell.index] for cell in self._cells)
        if (output.voter_count, output.closed_set_checksum) != (
            len(self.admitted),
            combine_checksums(closed_set_checksums),
        ):
            return None
        final = Final(
            self.admitted,
            compute_vector_digest(output.labels.vector),
            output.digest,
            closed_set_checksums,
            output.labels.compute_exponents_digest(),
        )
        return final, encode_labels(output.labels, self._height_state.codec)

    def find_abort_cause(self) -> tuple[Mark, str] | None:
        """Return why the attempt cannot finish with the peers that are reachable now."""
        now, timing = self._clock.now, self._timing
        blocked_cells = self._leaderless_cells | {
            index for index, report in self._reports.items() if report.is_blocked
        }
        if blocked_cells := blocked_cells - self._checksums.keys():
            reason = f"cell {min(blocked_cells)} has too few reachable holders to commit"
            return Mark.ABORTED_FOR_CELL, reason
        reason, report_time = self._loss
        if now < report_time + timing.loss_report_lifetime_seconds:
            return Mark.ABORTED_FOR_LOST_VOTE, reason
        if now > self._closed_time + timing.tally_timeout_seconds:
            seconds = timing.tally_timeout_seconds
            reason = f"the tally has not finished {seconds:g} s after the last Close"
            return Mark.ABORTED_FOR_TALLY_TIMEOUT, reason
        return None

    def _add_leaderless_cell(self, cell_index: int) -> None:
        self._leaderless_cells.add(cell_index)
        self.unreachable |= self._cells[cell_index].voters

    def _demand_tally(self) -> None:
        """Have the missing outputs requested, and recomputed if their owners are gone.

        A side of a partition that cannot decide recomputes nothing: after the heal, the owners
        still have their outputs. See journal/failure-detection.md.
        """
        now, unreachable = self._clock.now, self.unreachable
        # If a peer of the layout is gone, some output will probably never be pushed.
        delay = 0 if unreachable & self._epoch.layout.reachable else self._timing.pull_delay_seconds
        if not self._clock.check_deadline(self._closed_time + delay):
            return
        # Each change is passed on to all unfinished tasks, so changes are collected first.
        interval = (
            self._timing.suspicion_sharing_interval_seconds
            if unreachable - self._shared
            else self._timing.suspicion_withdrawal_interval_seconds
        )
        if now >= self._sharing_time + interval:
            self._shared, self._sharing_time = unreachable, now
        is_settled = (
            self._is_quorum_stable or now >= self._poll_time + self._timing.return_window_seconds
        )
        suspicions = self._shared if is_settled else NO_PEERS
        self._height_state.runner.demand_task(self._epoch.graph.root, suspicions, is_settled)

    def _check_closing(self) -> None:
        now = self._clock.now
        if self._stage is ClosingStage.FORCED or self._find_shortfall():
            return
        self._quorum_time = min(self._quorum_time, now)
        is_waiting = len(self._reports) < len(self._cells) or any(
            report.is_waiting for report in self._reports.values()
        )
        if not is_waiting:
            self._stage = ClosingStage.DRAINING
        if self._closed_time == math.inf and self._clock.check_deadline(
            self._quorum_time + self._settings.straggler_timeout_seconds
        ):
            self._outbox.count_mark(Mark.STRAGGLER_TIMEOUT_EXPIRED)
            self._stage = ClosingStage.FORCED

    def _find_shortfall(self) -> str | None:
        return self._epoch.registry.find_shortfall(self.admitted, self._settings)

    def _send_close_requests(self) -> None:
        """Wake the cells' leaders, ask them to close, and tell them why the round is delayed."""
        height = self._epoch.height
        is_delayed = self._clock.now >= self._voting_time + self._timing.progress_delay_seconds
        progress = self._describe_progress()
        has_progress_changed = (
            is_delayed
            and progress != self._progress
            and self._clock.now >= self._progress_time + self._timing.progress_interval_seconds
        )
        if has_progress_changed:
            self._progress, self._progress_time = progress, self._clock.now
        for cell in self._cells:
            request = CloseRequest(height, cell.index, self._stage, progress)
            if (recipient := self._router.select_recipient(request)) is None:
                self._add_leaderless_cell(cell.index)
                continue
            is_needed = is_delayed or (self.is_closing and cell.index not in self._checksums)
            key = (cell.index, self._stage)
            if is_needed and (
                self._retries.should_transmit(key, recipient) or has_progress_changed
            ):
                self._outbox.send_message(recipient, request)
                # The cell's voters may follow a backup, if they do not reach the first candidate.
                if (route := self._routes.get(cell.index)) and not (
                    route[0] == recipient and self._router.is_usual_route(route, cell.index)
                ):
                    send_routed_reply(self._environment, route, request)

    def _describe_progress(self) -> Progress:
        reachable_count, quorum = len(self.reachable), self._quorum
        if not self.is_quorum_reachable:
            reason = describe_missing_quorum(reachable_count, quorum)
        elif cause := self.find_abort_cause():
            reason = cause[1]
        elif self._closed_time < math.inf:
            reason = "the votes are being tallied and the result decided"
        elif self.is_closing:
            reason = f"cells that are still closing: {len(self._cells) - len(self._checksums)}"
        else:
            missing_count = len(self.reachable - self.admitted)
            reason = self._find_shortfall() or f"reachable peers without a vote: {missing_count}"
        return Progress(len(self.admitted), quorum, reachable_count, reason)
