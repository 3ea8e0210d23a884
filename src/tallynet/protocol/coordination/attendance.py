"""Answers `AttendanceRequest`, once this peer knows the votes that the cells have admitted.

An operator removes the peers that the answer lacks, so no answer is better than an early one.
One whose `unreachable` leaves no quorum can lack votes; see `ClientRequests.has_all_votes`.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.monitoring import AttendanceReply, AttendanceRequest
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.roles.proposer.proposer import Proposer


class AttendanceResponder:
    def __init__(
        self,
        services: PeerServices,
        proposer: Proposer,
        is_fresh: bool,
        is_voting: Callable[[], bool],
    ) -> None:
        """`is_fresh`: this process is older than the height. `is_voting`: it knows of a vote."""
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._timing = services.environment.identity.timing
        self._heartbeats = services.heartbeats
        self._proposer = proposer
        self._is_voting = is_voting
        self._report_times: dict[int, float] = {}  # by cell
        # By this time, a leader that has votes has repeated its report to the new process.
        self._idle_time = self._clock.now + self._timing.max_retry_delay_seconds
        if is_fresh:
            self._idle_time = -math.inf

    def record_report(self, report: CellReport) -> None:
        if report.is_voting:
            self._report_times |= dict.fromkeys(report.cells, self._clock.now)

    def handle_request(self, sender: int, request: AttendanceRequest) -> None:
        self._proposer.election.redirect_peer(sender)
        view, recoverable = self._proposer.supervisor, self._proposer.find_recoverable_voters()
        if not self._has_all_reports() or (recoverable is None and view.is_quorum_reachable):
            return  # the sender repeats its request
        admitted = view.admitted | (recoverable or NO_PEERS)
        unreachable = view.unreachable
        if view.is_quorum_reachable and not view.is_voting:
            unreachable = self._heartbeats.find_unreachable_peers()
        reply = AttendanceReply(request.height, view.is_voting, admitted, unreachable)
        self._outbox.send_message(sender, reply)

    def _has_all_reports(self) -> bool:
        """Without a quorum, no abort replaces a blocked cell, and the answer shows who is down."""
        view, now = self._proposer.supervisor, self._clock.now
        if not (view.is_voting or self._is_voting()):
            return now >= self._idle_time
        start_time = now - self._timing.demand_lease_seconds
        cells = view.find_open_cells()
        if not view.is_quorum_reachable:
            cells -= view.blocked_cells
        return all(self._report_times.get(cell, -math.inf) > start_time for cell in cells)
