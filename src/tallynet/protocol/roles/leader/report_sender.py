"""Sends a cell's report to the proposer and, past each blocked one, to a backup."""

from collections.abc import Callable

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import MAX_BACKUP_PROPOSER_COUNT, FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.services.routing.router import Router


class ReportSender:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        router: Router,
        acceptor_count: int,
        quorum_percent: int,
        sends_increments: bool,
        has_proposal: Callable[[], bool],
    ) -> None:
        """`acceptor_count` is that of the cell.

        With `sends_increments`, a report of an open cell names only the new voters, except when a
        retry is due. Its receiver unites them, and so a lost one only delays its count.
        """
        self._sends_increments = sends_increments
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._router = router
        self._has_proposal = has_proposal
        quorum = compute_fraction(acceptor_count, quorum_percent)
        self._max_unreachable_count = acceptor_count - quorum
        self._request = PendingRequest(detector)
        self.has_refusal = False  # whether a proposer has found no quorum at this height
        self.last_report: CellReport | None = None
        self.recipient: int | None = None  # of the last report; any other peer must request one
        self._report_time = self._clock.now  # of the last change

    def send_report(self, report: CellReport) -> None:
        """Send `report` at once if it has changed, and otherwise when a retry is due."""
        previous, self.last_report = self.last_report, report
        is_changed, added = report != previous, report.admitted
        if is_changed and previous and self._sends_increments and not report.closed_set_checksums:
            added -= previous.admitted
        if is_changed:
            self._report_time = self._clock.now
        # The round waits for the proposer from the last vote until its proposal arrives.
        is_awaited = not (report.waiting_cells or self._has_proposal())
        is_probed = is_awaited or (self._detector.has_outage and not self._has_proposal())
        wait_start = self._report_time if is_probed else None
        blocked = self._list_blocked_proposers(report)
        for rank in range(1 + min(len(blocked), MAX_BACKUP_PROPOSER_COUNT)):
            report = replace(report, skipped=PeerSet.from_indices(blocked[:rank]))
            recipient = self._router.select_server(1, report.cells, report.skipped, wait_start)
            if rank == 0:
                self.recipient = recipient
            if recipient is None:
                continue
            if (is_due := self._request.is_due(recipient, rank)) or is_changed:
                message = report if is_due else replace(report, admitted=added)
                self._router.send_report(recipient, message)
                if is_awaited and is_changed:
                    self._outbox.send_trailer(recipient)

    def _list_blocked_proposers(self, report: CellReport) -> list[int]:
        """Return the proposers that find no quorum, if this cell sees one."""
        if not self.has_refusal or len(report.unreachable) > self._max_unreachable_count:
            return []
        proposers = self._router.iterate_candidates(self._router.top_level, min(report.cells))
        return list(filter(self._detector.is_blocked, dict.fromkeys(proposers)))
