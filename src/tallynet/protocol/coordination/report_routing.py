"""Passes each message of the router's tree to the cell leader, a forwarder or the proposer."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.coordination.attendance import AttendanceResponder
from tallynet.protocol.coordination.freshness_requester import FreshnessRequester
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.gateway import IdlePhones, RunningPhones, UploadingPhones
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    InputLost,
    RouteRefused,
    TallyProgress,
)
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.services.membership.change_forwarder import ChangeForwarder
from tallynet.protocol.services.routing.report_forwarder import ReportForwarder
from tallynet.protocol.services.routing.router import Router


class ReportRouting:
    def __init__(
        self,
        services: PeerServices,
        router: Router,
        cell_leader: CellLeader,
        report_forwarder: ReportForwarder,
        change_forwarder: ChangeForwarder,
        proposer: Proposer,
        requester: FreshnessRequester,
        attendance: AttendanceResponder,
    ) -> None:
        self._detector = services.detector
        self._router = router
        self._cell_leader = cell_leader
        self._report_forwarder = report_forwarder
        self._change_forwarder = change_forwarder
        self._proposer = proposer
        self._requester = requester
        self._attendance = attendance

    def route_report(self, sender: int, message: CellReport) -> None:
        report = self._router.receive_report(sender, message)
        if report.level == self._router.top_level:
            self._attendance.record_report(report)
            self._proposer.handle_report(sender, report)
        else:
            self._report_forwarder.handle_report(report)

    def route_changes(self, sender: int, request: ChangeRequest) -> None:
        if request.level < self._router.top_level:
            self._change_forwarder.handle_request(sender, request)
        else:
            self._proposer.handle_change_request(sender, request)

    def route_close_request(self, sender: int, request: CloseRequest) -> None:
        self._router.check_address(request.level, request.cells)
        if request.level == 0:
            self._proposer.supervisor.handle_progress(request.progress)
            self._cell_leader.handle_close_request(sender, request)
        else:
            self._report_forwarder.handle_close_request(sender, request)

    def route_loss(self, sender: int, message: InputLost) -> None:
        self._router.check_address(message.level, PeerSet.from_indices([message.cell_index]))
        if message.level == self._router.top_level:
            self._proposer.election.redirect_peer(sender)
            self._proposer.supervisor.losses.add_report(message)
        else:
            self._report_forwarder.handle_loss(message)

    def route_progress(self, sender: int, message: TallyProgress) -> None:
        self._router.check_address(message.level, PeerSet.from_index(message.cell_index))
        if message.level == self._router.top_level:
            self._proposer.supervisor.record_tally_progress()
        else:
            self._report_forwarder.handle_progress(message)

    def route_refusal(self, sender: int, refusal: RouteRefused) -> None:
        if refusal.is_from_leader:
            self._requester.handle_refusal()
            return
        if refusal.proposer is None:
            self._router.check_address(refusal.level, refusal.cells)
        else:
            self._detector.record_blocked_proposer(refusal.proposer)
        if refusal.proposer is not None and refusal.level == 0:
            self._cell_leader.handle_blocked_proposer()
        elif refusal.proposer is None and refusal.level == self._router.top_level:
            self._proposer.supervisor.handle_unreachable_cells(refusal.cells)
        else:
            self._report_forwarder.handle_refusal(refusal)

    def route_phones(
        self, sender: int, report: RunningPhones | UploadingPhones | IdlePhones
    ) -> None:
        self._proposer.election.redirect_peer(sender)
        if isinstance(report, IdlePhones):
            self._proposer.changes.handle_idle_phones(sender, report)
        else:
            self._proposer.supervisor.running_phones.handle_report(sender, report)
