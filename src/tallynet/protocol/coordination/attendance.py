"""Answers `AttendanceRequest`, once this peer knows the votes that the cells have admitted.

An operator removes the peers that the answer lacks, so no answer is better than an early one.
But the answer also shows who is down, so a lasting lack of reports yields an incomplete one.
So is one whose `unreachable` leaves no quorum; see `ClientRequests.has_all_votes`.
"""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.monitoring import (
    AttendanceReply,
    AttendanceRequest,
    IncompleteAttendanceReply,
)
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.versions import VERSION_8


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
        self._index = services.environment.identity.index
        self._epoch = services.history.epoch
        self._heartbeats = services.heartbeats
        self._proposer = proposer
        self._is_voting = is_voting
        self._report_times: dict[int, float] = {}  # by cell
        # By this time, a leader that has votes has repeated its report to the new process.
        self._idle_time = self._clock.now + self._timing.max_retry_delay_seconds
        if is_fresh:
            self._idle_time = -math.inf
        # Since when the cells address this process, as the first candidate for the proposer.
        self._role_time = -math.inf if is_fresh else self._clock.now
        self._update_role_time()

    def record_report(self, report: CellReport) -> None:
        if report.is_voting:
            self._report_times |= dict.fromkeys(report.cells, self._clock.now)

    def handle_request(self, sender: int, request: AttendanceRequest) -> None:
        self._proposer.election.redirect_peer(sender)
        self._update_role_time()
        view, recoverable = self._proposer.supervisor, self._proposer.find_recoverable_voters()
        allows_incomplete = self._epoch.settings.cluster_version >= VERSION_8
        is_waiting = not self._has_all_reports() or (
            recoverable is None and view.is_quorum_reachable
        )
        find_unreachable_peers = self._heartbeats.find_unreachable_peers
        if is_waiting and not (
            allows_incomplete and self._proposer.describer.explain_quorum(find_unreachable_peers)
        ):
            return  # the sender repeats its request
        admitted = view.admitted | (recoverable or NO_PEERS)
        unreachable, is_incomplete = view.unreachable, is_waiting
        if view.is_quorum_reachable and not view.is_voting:
            unreachable = find_unreachable_peers()
            is_incomplete |= allows_incomplete and self._can_miss_first_vote(unreachable)
        reply_type = IncompleteAttendanceReply if is_incomplete else AttendanceReply
        reply = reply_type(request.height, view.is_voting, admitted, unreachable)
        self._outbox.send_message(sender, reply)

    def _update_role_time(self) -> None:
        is_first = next(self._proposer.election.iterate_candidates()) == self._index
        self._role_time = min(self._role_time, self._clock.now) if is_first else math.inf

    def _can_miss_first_vote(self, unreachable: PeerSet) -> bool:
        """Cells without votes send no report, and those with votes may have told another process.

        Within two failover timeouts, a running holder of a vote has caused a new report, and the
        heartbeats have dropped every holder that is down.
        """
        if self._clock.now < self._role_time + 2 * self._timing.failover_timeout_seconds:
            return True
        rules = (cell.rule for cell in self._epoch.layout.cells)
        return any(rule.is_quorum(Responders(unreachable), rule.members) for rule in rules)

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
