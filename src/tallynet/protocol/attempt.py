"""Constructs the roles of a registered peer at one height. All end with the height's decision."""

from collections.abc import Callable
from typing import Any

from tallynet.consensus.messages import Prepare
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.coordination.attendance import AttendanceResponder
from tallynet.protocol.coordination.cell_routing import CellRouting
from tallynet.protocol.coordination.decision_path import DecisionPath
from tallynet.protocol.coordination.election_routing import ElectionRouting
from tallynet.protocol.coordination.freshness_requester import FreshnessRequester
from tallynet.protocol.coordination.handover_reporter import HandoverReporter
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.coordination.redundancy_check import RedundancyCheck
from tallynet.protocol.coordination.report_routing import ReportRouting
from tallynet.protocol.coordination.warm_up import WarmUp
from tallynet.protocol.messages.cell_log import (
    CellClosed,
    CellReply,
    CellRequest,
)
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    CellView,
    DispersalRequest,
    EarlyLeaseRenewal,
    LateVoteNotice,
    LeaseRenewal,
    LeaseRequest,
    OffloadedVote,
    PartialVoteReply,
    PartialVoteRequest,
    ReceiptRequest,
    Receipts,
    RoundStatus,
    SlotFree,
    SlowDelegateNotice,
    StoreFragments,
    Upload,
    UploadBase,
    UploadComplete,
    UploadPart,
    UploadRequest,
)
from tallynet.protocol.messages.election import (
    LeaderNotice,
    LeaderTransfer,
    PreVoteReply,
    PreVoteRequest,
)
from tallynet.protocol.messages.gateway import (
    IdlePhones,
    PhoneAdmitRequest,
    PhoneUpload,
    PhoneVectorReply,
    RunningPhones,
    UploadingPhones,
)
from tallynet.protocol.messages.history import (
    ConfirmationReply,
    ConfirmationRequest,
    FreshnessRequest,
)
from tallynet.protocol.messages.inventory import InventoryReply, InventoryRequest
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.monitoring import (
    AttendanceReply,
    AttendanceRequest,
    IncompleteAttendanceReply,
    VersionsReply,
    VersionsRequest,
)
from tallynet.protocol.messages.relay import RelayChunk, RelayReply, RelayRequest
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    InputLost,
    RouteRefused,
    TallyProgress,
    VoteCorrupt,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.handover import HandoverEvidence
from tallynet.protocol.records.vote_counter import VoteCounter
from tallynet.protocol.replication.acceptors import CELL_LOG, DurableAcceptor, FleetAcceptor
from tallynet.protocol.replication.ballots import Ballots
from tallynet.protocol.replication.election import Election
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.holder.leader_reminder import LeaderReminder
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.leader.phone_admissions import PhoneAdmissionReporter
from tallynet.protocol.roles.maintenance.confirmation_exchange import ConfirmationExchange
from tallynet.protocol.roles.maintenance.proposer_query import ProposerQuery
from tallynet.protocol.roles.proposer.missed_inventories import MissedInventories
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.tally_timeout import compute_tally_timeout
from tallynet.protocol.roles.voter.late_delegates import LateDelegates
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.upload_parts import UploadAssembler
from tallynet.protocol.services.dispersal.vote_quota import VoteQuota
from tallynet.protocol.services.membership.change_forwarder import ChangeForwarder
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.routing.relay import Relay
from tallynet.protocol.services.routing.report_forwarder import ReportForwarder
from tallynet.protocol.services.routing.router import Router
from tallynet.protocol.services.tallying.height_states import HeightStates


class Attempt:
    def __init__(
        self,
        services: PeerServices,
        cell: Cell,
        height_states: HeightStates,
        delivery_seconds: float,
    ) -> None:
        """Other peers may need `delivery_seconds` more for the labels of the last decision."""
        environment, detector, disk = services.environment, services.detector, services.disk
        random, history, freshness = services.random, services.history, services.freshness
        verifier, bases, leases = services.verifier, services.bases, services.leases
        self._services = services
        self._needs_confirmations = history.needs_confirmations
        released = ReleasedVotes(history)
        height = history.height
        store, height_state = height_states.get_store(height), height_states.get_state(height)
        assert height_state is not None  # a peer enters a height only with the last final labels
        self.epoch = epoch = store.epoch
        self.cell = cell
        self.store = store
        self._denials = height_states.denials
        self._is_voting_reported = False

        self._handover = HandoverReporter(services)
        cell_acceptor = DurableAcceptor(environment, disk, epoch, freshness, CELL_LOG)
        self.fleet_acceptor = FleetAcceptor(
            environment,
            disk,
            verifier,
            epoch,
            freshness,
            services.labels,
            history.load_released_layout,
        )
        self.relay = Relay(
            environment,
            detector,
            epoch,
            self.fleet_acceptor,
            self._build_evidence,
            released.is_holder,
        )
        self._disperser = Disperser(
            environment,
            detector,
            epoch,
            cell,
            height_state.codec,
            bases,
            height_state.reconstruction.add_vote,
            height_state.reconstruction.discard_vote,
            lambda: self.holder.needs_replicas,
            lambda: self.holder.is_voting_ending,
            lambda: store.allows_hedges,
        )
        late_delegates = LateDelegates(
            environment, detector, disk, history, services.labels, cell, height_state.codec, bases
        )
        self.uploader = uploader = Uploader(
            environment,
            detector,
            epoch,
            cell,
            height_state.codec,
            self._disperser,
            bases,
            late_delegates,
            lambda: self.holder.is_voting_ending,
        )
        self.voter = Voter(
            environment,
            detector,
            disk,
            epoch,
            cell,
            height_state.codec,
            uploader,
            freshness,
            services.listed_vote,
            services.tunnel,
            services.get_measured_uplink,
        )
        self.holder = Holder(
            environment,
            detector,
            disk,
            cell,
            store,
            height_state,
            cell_acceptor,
            freshness.record_degraded_height,
            self.relay.has_proposal,
        )
        self._reminder = LeaderReminder(environment, detector, epoch, cell, cell_acceptor)
        self._router = router = Router(environment, detector, epoch)
        self._report_forwarder = ReportForwarder(
            environment, detector, epoch, router, self._is_proposal_timely
        )
        self.change_forwarder = ChangeForwarder(
            environment,
            detector,
            height,
            lambda level: router.iterate_candidates(level, cell.index),
        )
        is_fresh = freshness.get_acceptor_status(height) is AcceptorStatus.FRESH
        cell_election = Election(
            environment, detector, epoch, cell, is_fresh, lambda: self.cell_leader
        )
        election = Election(environment, detector, epoch, None, is_fresh, lambda: self._proposer)
        self.elections = ElectionRouting(services, {cell.index: cell_election, None: election})
        self.cell_leader: CellLeader = CellLeader(
            environment,
            detector,
            random,
            cell,
            store,
            cell_acceptor,
            cell_election,
            router,
            leases,
            self._is_proposal_timely,
            lambda: self._proposer.supervisor.quorum_time,
            PhoneAdmissionReporter(environment, detector, height, history.keyring),
            self._disperser.burst,
            is_restarted=freshness.get_acceptor_status(BOOTSTRAP_HEIGHT + 1)
            is not AcceptorStatus.FRESH,
        )
        missed_inventories = MissedInventories(environment, services.tunnel, epoch, released)
        self._proposer: Proposer = Proposer(
            environment,
            detector,
            disk,
            random,
            height_state,
            self.fleet_acceptor,
            election,
            self.relay,
            router,
            history,
            released,
            PendingChanges(environment, history, released),
            ReturnedServers(environment, history),
            services.folds,
            missed_inventories,
            compute_tally_timeout(environment.identity.timing, history),
        )
        self.attendance = ProposerQuery[AttendanceReply](
            environment, detector, epoch, AttendanceRequest
        )
        self.versions = ProposerQuery[VersionsReply](environment, detector, epoch, VersionsRequest)
        self._confirmations = ConfirmationExchange(
            environment,
            detector,
            disk,
            random,
            epoch,
            services.finality,
            services.heartbeats.list_recipients,
        )
        self._requester = FreshnessRequester(services, cell, router, self._proposer)
        self.redundancy_check = RedundancyCheck(services, self._proposer, lambda: self.is_voting)
        self.decision_path = DecisionPath(
            services,
            cell,
            self.fleet_acceptor,
            self.relay,
            height_state.runner,
            self._disperser,
            self.holder,
            self.cell_leader,
        )
        self._warm_up = WarmUp(
            services,
            cell,
            self.voter,
            uploader,
            self._disperser,
            self.cell_leader,
            router,
            self._proposer,
            delivery_seconds,
        )
        quota = VoteQuota(
            environment, epoch.settings.probe_count, cell.slice_count, store.fragments
        )
        assembler = UploadAssembler(
            environment,
            height,
            cell,
            height_state.codec,
            quota,
            self._disperser,
            store.fragment_store.read_fragments,
        )
        self._cell_routing = cell_routing = CellRouting(
            services,
            cell,
            quota,
            self.voter,
            uploader,
            self._disperser,
            self.holder,
            self.cell_leader,
            self._proposer.supervisor,
        )
        attendance = AttendanceResponder(services, self._proposer, is_fresh, lambda: self.is_voting)
        report_routing = ReportRouting(
            services,
            router,
            self.cell_leader,
            self._report_forwarder,
            self.change_forwarder,
            self._proposer,
            self._requester,
            attendance,
        )
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            FreshnessRequest: self._requester.handle_request,
            AdmitRequest: cell_routing.handle_admit_request,
            LeaseRequest: leases.handle_request,
            LeaseRenewal: leases.handle_renewal,
            EarlyLeaseRenewal: leases.handle_early_renewal,
            Admission: self.voter.handle_admission,
            SlotFree: self.voter.handle_free_slot,
            Upload: cell_routing.handle_upload,
            UploadPart: assembler.handle_part,
            UploadComplete: uploader.handle_completion,
            PartialVoteRequest: assembler.handle_request,
            PartialVoteReply: assembler.handle_reply,
            SlowDelegateNotice: uploader.handle_slow_delegate,
            OffloadedVote: self._disperser.handle_offloaded_vote,
            UploadBase: self._disperser.handle_base,
            LateVoteNotice: late_delegates.handle_notice,
            PhoneAdmitRequest: self.cell_leader.handle_phone_request,
            PhoneUpload: self._handle_phone_upload,
            RunningPhones: report_routing.route_phones,
            UploadingPhones: report_routing.route_phones,
            IdlePhones: report_routing.route_phones,
            UploadRequest: cell_routing.handle_upload_request,
            StoreFragments: cell_routing.handle_fragments,
            ReceiptRequest: self.holder.handle_receipt_request,
            CellView: cell_routing.handle_view,
            Receipts: self.cell_leader.handle_receipts,
            DispersalRequest: cell_routing.handle_dispersal_request,
            CellRequest: self.holder.handle_request,
            CellReply: self.cell_leader.handle_log_reply,
            CellClosed: self.holder.handle_closed,
            PreVoteRequest: self.elections.handle_request,
            PreVoteReply: self.elections.handle_reply,
            LeaderNotice: self.elections.handle_notice,
            LeaderTransfer: self.elections.handle_transfer,
            CellReport: report_routing.route_report,
            CloseRequest: report_routing.route_close_request,
            InputLost: report_routing.route_loss,
            VoteCorrupt: report_routing.route_loss,
            TallyProgress: report_routing.route_progress,
            RouteRefused: report_routing.route_refusal,
            ChangeRequest: verifier.guard_handler(
                report_routing.route_changes, lambda request: verifier.list_claims([request])
            ),
            InventoryRequest: self._handle_inventory_request,
            InventoryReply: missed_inventories.handle_reply,
            RelayRequest: self.relay.handle_request,
            RelayChunk: self.relay.handle_chunk,
            RelayReply: self.relay.handle_reply,
            AttendanceRequest: attendance.handle_request,
            AttendanceReply: self.attendance.handle_reply,
            IncompleteAttendanceReply: self.attendance.handle_reply,
            VersionsRequest: self._proposer.handle_versions_request,
            VersionsReply: self.versions.handle_reply,
            ConfirmationRequest: self._confirmations.handle_request,
            ConfirmationReply: self._confirmations.handle_reply,
        }

    @property
    def is_ready(self) -> bool:
        is_caught_up = (
            self._services.freshness.is_caught_up and self._services.finality.is_caught_up
        )
        return is_caught_up and self.epoch.height > BOOTSTRAP_HEIGHT

    @property
    def round_status(self) -> RoundStatus | None:
        return self._cell_routing.round_status

    @property
    def proposer_ballots(self) -> Ballots:
        return self._proposer.ballots

    @property
    def is_link_busy(self) -> bool:
        """Whether this peer may be sending votes, partial tallies or labels."""
        is_tallying = self.store.get_closed_set(self.cell.index) is not None
        return is_tallying or self.voter.is_waiting or not self._disperser.is_idle

    @property
    def is_closing(self) -> bool:
        """Whether the last votes of this peer's cell, its tally or the proposal are under way."""
        has_last_votes = bool(self.store.fragments) and self.holder.is_voting_ending
        is_closed = self.store.get_closed_set(self.cell.index) is not None
        return has_last_votes or is_closed or self.relay.has_proposal()

    def describe_disk(self) -> str:
        return self._services.freshness.describe_disk(self.epoch)

    @property
    def reported_votes(self) -> VoteCounter:
        """Of the voters that are listed, or reported to this peer as a proposer."""
        return self._proposer.supervisor.counter

    def explain_quorum(self) -> str:
        return self._proposer.describer.explain_quorum(
            self._services.heartbeats.find_unreachable_peers
        )

    def submit_recovery(self, plan: RecoveryPlan) -> str:
        return self._proposer.submit_recovery(plan)

    @property
    def is_voting(self) -> bool:
        """Whether this peer knows of a vote in the round."""
        has_votes = bool(self.store.fragments or self.epoch.ledger.voters)
        return has_votes or self.round_status is not None or self._is_voting_reported

    def handle_heartbeat_reply(self, is_voting: bool) -> None:
        self._is_voting_reported |= is_voting
        if self.is_voting:
            self._warm_up.request_check()

    def check_timeouts(self) -> None:
        if self.is_ready:
            self.voter.check_timeouts()
            if self.voter.state == "none" or self.voter.is_listed:
                self._reminder.request_leader()
        if not self.is_ready or self.redundancy_check.needs_renewal():
            self._requester.send_request()
        self._disperser.check_timeouts()
        self.holder.check_timeouts()
        self.decision_path.check_timeouts()
        self.elections.check_timeouts()
        self.cell_leader.check_timeouts()
        self._report_forwarder.check_timeouts()
        self._services.forwarder.check_timeouts(self._router, self.cell.index)
        self.change_forwarder.check_timeouts()
        self._proposer.check_timeouts()
        self.relay.check_timeouts()
        if self._needs_confirmations:
            self._confirmations.check_timeouts(
                self._services.heartbeats.is_degraded or not self.is_ready
            )
        self._warm_up.check_timeouts(self.is_ready, self._cell_routing.absent)

    def _is_proposal_timely(self) -> bool:
        return self.decision_path.is_proposal_timely()

    def _handle_phone_upload(self, gateway: int, upload: PhoneUpload) -> None:
        """In a later attempt than that of a denial, the gateway has judged the request's age."""
        if self._denials.is_denied(upload.voter, upload.vote_id, self.epoch.attempt):
            reply = PhoneVectorReply(upload.height, upload.voter, upload.vote_id, has_vector=False)
            send_message = self._services.environment.outbox.send_message
            self._denials.call_after_sync(lambda: send_message(gateway, reply))
        else:
            self._disperser.handle_phone_upload(gateway, upload)

    def _handle_inventory_request(self, sender: int, request: InventoryRequest) -> None:
        window = self._services.inventory.build_window(request.start_voter)
        reply = InventoryReply(request.height, request.start_voter, window)
        self._services.environment.outbox.send_message(sender, reply)

    def _build_evidence(self, prepare: Prepare) -> HandoverEvidence:
        return self._handover.build_evidence(prepare)
