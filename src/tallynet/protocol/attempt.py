"""The roles of a registered peer at one height. All of them end with the height's decision."""

from collections.abc import Callable
from random import Random
from typing import Any

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.duplicate_indices import read_duplicate_indices
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.environment.change_verifier import ChangeVerifier
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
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
    LeaseRenewal,
    LeaseRequest,
    ReceiptRequest,
    Receipts,
    RoundStatus,
    SlotFree,
    StoreFragments,
    Upload,
    UploadRequest,
)
from tallynet.protocol.messages.gateway import PhoneAdmitRequest, PhoneUpload
from tallynet.protocol.messages.history import (
    ConfirmationReply,
    ConfirmationRequest,
    Decided,
    FreshnessRequest,
)
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.monitoring import (
    AttendanceReply,
    AttendanceRequest,
    LogVersionReply,
    LogVersionRequest,
)
from tallynet.protocol.messages.relay import RelayChunk, RelayReply, RelayRequest
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    InputLost,
    RouteRefused,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.margins import find_required_servers, lacks_margin
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.handover import HandoverEvidence, merge_ranges
from tallynet.protocol.replication.acceptors import CELL_LOG, DurableAcceptor, FleetAcceptor
from tallynet.protocol.replication.ballots import Ballots
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.holder.inventory_reporter import InventoryReporter
from tallynet.protocol.roles.holder.leader_reminder import LeaderReminder
from tallynet.protocol.roles.holder.log_confirmations import LogConfirmations
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.leader.phone_admissions import PhoneAdmissionReporter
from tallynet.protocol.roles.maintenance.attendance import AttendanceReader
from tallynet.protocol.roles.maintenance.confirmation_exchange import ConfirmationExchange
from tallynet.protocol.roles.maintenance.heartbeats import Heartbeats
from tallynet.protocol.roles.maintenance.repair import Repair
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.tally_timeout import compute_tally_timeout
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.protocol.roles.voter.outbound_connections import OutboundConnections
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.protocol.services.dispersal.vote_quota import VoteQuota
from tallynet.protocol.services.membership.change_forwarder import ChangeForwarder
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.routing.freshness_forwarder import FreshnessForwarder
from tallynet.protocol.services.routing.relay import Relay
from tallynet.protocol.services.routing.report_forwarder import ReportForwarder
from tallynet.protocol.services.routing.router import Router
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.voter_leases import VoterLeases


class Attempt:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        verifier: ChangeVerifier,
        history: History,
        cell: Cell,
        freshness: Freshness,
        finality: Finality,
        labels: LabelStore,
        height_states: HeightStates,
        folds: FoldDriver,
        bases: UploadBases,
        leases: VoterLeases,
        get_measured_uplink: Callable[[], int],
        get_history_source: Callable[[], int | None],
        heartbeats: Heartbeats,
        repair: Repair,
        forwarder: FreshnessForwarder,
        listed_vote: ListedVote,
        inventory: InventoryReporter,
        delivery_seconds: float,
    ) -> None:
        """Other peers may need `delivery_seconds` more for the labels of the last decision."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._nonce = environment.identity.nonce
        self._is_intermittent = environment.identity.certificate.is_intermittent
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._labels = labels
        self._leases = leases
        self._inventory = inventory
        released = ReleasedVotes(history)
        self._load_layout = history.load_released_layout
        self._repair = repair
        self._heartbeats = heartbeats
        self._finality = finality
        self._needs_confirmations = history.needs_confirmations
        self._get_history_source = get_history_source
        self._first_retained_round = history.first_retained_round
        height = history.height
        store, height_state = height_states.get_store(height), height_states.get_state(height)
        assert height_state is not None  # a peer enters a height only with the last final labels
        self.epoch = epoch = store.epoch
        self.cell = cell
        self.store = store
        self.round_status: RoundStatus | None = None
        self._runner = height_state.runner
        self._freshness = freshness
        self._forwarder = forwarder
        self._retries = detector.create_retries()
        delay = max(environment.identity.timing.warm_up_delay_seconds, 2 * delivery_seconds)
        self._warm_up_time: float | None = self._clock.now + delay
        self._refusal_time: float | None = None  # of this peer's first refused `FreshnessRequest`
        self._is_decided = False
        self._repair_time: float | None = None  # set while this holder may have missed votes
        self._timing = environment.identity.timing
        self._is_voting_reported = False

        cell_acceptor = DurableAcceptor(environment, disk, epoch, freshness, CELL_LOG)
        self.fleet_acceptor = FleetAcceptor(
            environment, disk, verifier, epoch, freshness, labels, self._load_layout
        )
        self.relay = Relay(environment, detector, epoch, self.fleet_acceptor, self._build_evidence)
        self._quota = VoteQuota(environment, cell.slice_count, store.fragments)
        self._disperser = Disperser(
            environment,
            detector,
            epoch,
            cell,
            height_state.codec,
            bases,
            height_state.reconstruction.add_vote,
        )
        self._uploader = Uploader(
            environment,
            detector,
            epoch,
            cell,
            self._disperser,
            bases,
            lambda: self.holder.is_voting_ending,
        )
        self.voter = Voter(
            environment,
            detector,
            disk,
            epoch,
            cell,
            height_state.codec,
            self._uploader,
            freshness,
            listed_vote,
            get_measured_uplink,
        )
        self.holder = Holder(environment, detector, disk, cell, store, height_state, cell_acceptor)
        self._absent = NO_PEERS  # according to the cell's leader
        self._standby_parents = epoch.layout.list_standby_parents(self._index)
        self._connections = OutboundConnections(environment, detector)
        self._reminder = LeaderReminder(environment, detector, epoch, cell, cell_acceptor)
        self._router = router = Router(environment, detector, epoch)
        self._report_forwarder = ReportForwarder(
            environment, detector, epoch, router, self.relay.has_proposal
        )
        self.change_forwarder = ChangeForwarder(
            environment,
            detector,
            height,
            lambda level: router.iterate_candidates(level, cell.index),
        )
        self.cell_leader = CellLeader(
            environment,
            detector,
            random,
            cell,
            store,
            cell_acceptor,
            router,
            leases,
            self.relay.has_proposal,
            lambda: self._proposer.supervisor.quorum_time,
            PhoneAdmissionReporter(environment, detector, height, history.keyring),
            is_restarted=freshness.get_acceptor_status(BOOTSTRAP_HEIGHT + 1)
            is not AcceptorStatus.FRESH,
        )
        self._proposer = Proposer(
            environment,
            detector,
            disk,
            random,
            height_state,
            self.fleet_acceptor,
            self.relay,
            router,
            history,
            released,
            PendingChanges(environment, history, released),
            ReturnedServers(environment, history),
            folds,
            compute_tally_timeout(environment.identity.timing, history),
        )
        self._log_confirmations = LogConfirmations(
            environment,
            detector,
            disk,
            cell,
            store,
            cell_acceptor,
            repair.has_open_fragments,
            repair.repair_open_attempt,
        )
        self.attendance = AttendanceReader(environment, detector, epoch)
        self._confirmations = ConfirmationExchange(
            environment, detector, disk, random, epoch, finality, heartbeats.list_recipients
        )
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            FreshnessRequest: self._handle_freshness_request,
            AdmitRequest: self._handle_admit_request,
            LeaseRequest: leases.handle_request,
            LeaseRenewal: leases.handle_renewal,
            Admission: self.voter.handle_admission,
            SlotFree: self.voter.handle_free_slot,
            Upload: self._handle_upload,
            PhoneAdmitRequest: self.cell_leader.handle_phone_request,
            PhoneUpload: self._disperser.handle_phone_upload,
            UploadRequest: self._handle_upload_request,
            StoreFragments: self._handle_fragments,
            ReceiptRequest: self.holder.handle_receipt_request,
            CellView: self._handle_view,
            Receipts: self.cell_leader.handle_receipts,
            DispersalRequest: self._handle_dispersal_request,
            LogVersionRequest: self._log_confirmations.handle_request,
            LogVersionReply: self._log_confirmations.handle_reply,
            CellRequest: self.holder.handle_request,
            CellReply: self._handle_log_reply,
            CellClosed: self.holder.handle_closed,
            CellReport: self._route_report,
            CloseRequest: self._route_close_request,
            InputLost: self._route_loss,
            RouteRefused: self._route_refusal,
            ChangeRequest: verifier.guard_handler(
                self._route_changes, lambda request: verifier.list_claims([request])
            ),
            RelayRequest: self.relay.handle_request,
            RelayChunk: self.relay.handle_chunk,
            RelayReply: self.relay.handle_reply,
            AttendanceRequest: self._handle_attendance_request,
            AttendanceReply: self.attendance.handle_reply,
            ConfirmationRequest: self._confirmations.handle_request,
            ConfirmationReply: self._confirmations.handle_reply,
        }

    @property
    def is_ready(self) -> bool:
        is_caught_up = self._freshness.is_caught_up and self._finality.is_caught_up
        return is_caught_up and self.epoch.height > BOOTSTRAP_HEIGHT

    @property
    def proposer_ballots(self) -> Ballots:
        return self._proposer.ballots

    @property
    def is_link_busy(self) -> bool:
        """Whether this peer may be sending votes, partial tallies or labels."""
        is_tallying = self.store.get_closed_set(self.cell.index) is not None
        return is_tallying or self.voter.is_waiting or not self._disperser.is_idle

    def find_missing_round(self) -> int | None:
        """Return the first round that lacks its margin until a new height, or a recovery."""
        layout = self.epoch.layout
        if self._index in layout.fleet_rule.servers and lacks_margin(layout, self._index):
            return self._first_retained_round
        is_holder = self._index in self.cell.rule.members
        is_incomplete = is_holder and self._repair_time is not None
        is_incomplete |= self._log_confirmations.is_pending or self._has_unstored_recovery()
        return self.epoch.round_number if is_incomplete or self._needs_renewal() else None

    def describe_disk(self) -> str:
        return self._freshness.describe_disk(self.epoch)

    @property
    def reported_voters(self) -> PeerSet:
        """The registered voters that are listed, or reported to this peer as a proposer."""
        return self._proposer.supervisor.admitted & self.epoch.registry.indices

    def explain_quorum(self) -> str:
        return self._proposer.supervisor.explain_quorum(self._heartbeats.find_unreachable_peers)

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
            self._connections.request_check()

    def announce_decision(self, decision_hash: bytes) -> None:
        """Both relay parents may be lost, so delegates and leaders tell those that wait."""
        if self._is_decided:
            return
        self._is_decided = True
        self._clock.schedule_check(self._clock.now)
        if self._is_intermittent:
            return
        decided = Decided(self.epoch.height + 1, decision_hash, self.relay.tail_count)
        peers = [*self.relay.list_downstream_peers(), *self._disperser.voters]
        if self.cell_leader.is_leading:
            peers += [*self.cell.holders, *self.cell_leader.list_waiting_voters()]
        for peer in dict.fromkeys(peers):
            if peer != self._index:
                self._outbox.send_message(peer, decided)

    def check_timeouts(self) -> None:
        if self.is_ready:
            self.voter.check_timeouts()
            if self.voter.state == "none" or self.voter.is_listed:
                self._reminder.request_leader()
        if not self.is_ready or self._needs_renewal():
            self._send_freshness_request()
        self._check_missed_votes()
        self._disperser.check_timeouts()
        self.holder.check_timeouts()
        self._probe_successors()
        self._log_confirmations.check_timeouts()
        self.cell_leader.check_timeouts()
        self._report_forwarder.check_timeouts()
        self._forwarder.check_timeouts(self._router, self.cell.index)
        self.change_forwarder.check_timeouts()
        self._proposer.check_timeouts()
        self.relay.check_timeouts()
        if self._needs_confirmations:
            self._confirmations.check_timeouts(self._heartbeats.is_degraded or not self.is_ready)
        if self._warm_up_time is not None and self._clock.check_deadline(self._warm_up_time):
            self._warm_up_time = None
            self._disk.request_sync()
            if self.epoch.height > BOOTSTRAP_HEIGHT:
                self._warm_up()
        if self._warm_up_time is None and self.is_ready:
            self._ensure_connections()

    def _build_evidence(self) -> HandoverEvidence:
        parents = [] if self.epoch.is_server(self._index) else self._heartbeats.list_parents()
        return self._build_share_evidence() | HandoverEvidence(
            inventory=self._inventory.get_inventory(),
            has_confirmations=self._finality.has_majority,
            has_present_parent=any(peer not in self.epoch.layout.absent for peer in parents),
            history_source=self._get_history_source(),
        )

    def _build_share_evidence(self) -> HandoverEvidence:
        own = PeerSet.from_indices([self._index])
        lacking_labels = NO_PEERS if self._labels.find_missing_round() is None else own
        is_fetching_labels = lacking_labels and self._repair.find_missing_round() is not None
        duplicates = read_duplicate_indices(self._disk) & self.epoch.registry.indices
        if not self.epoch.layout.leaving:  # only the removal of a phone can depend on this peer
            taking_over = own if is_fetching_labels else NO_PEERS
            return HandoverEvidence(lacking_labels, taking_over, duplicate_indices=duplicates)
        label_rounds, tally_rounds = self._repair.blocked_rounds
        return HandoverEvidence(
            lacking_labels,
            own if self._repair.is_taking_over else NO_PEERS,
            merge_ranges((number, number) for number in label_rounds),
            merge_ranges((number, number) for number in tally_rounds),
            duplicates,
            lacking_logs=own if self._has_lost_released_log() else NO_PEERS,
        )

    def _has_lost_released_log(self) -> bool:
        return any(
            self._freshness.get_acceptor_status(height) is AcceptorStatus.WIPED
            and self._load_layout(height).is_holder(self._index)
            for height in self.epoch.ledger.released
        )

    def _has_unstored_recovery(self) -> bool:
        """Return whether an acknowledged vote of a released cell may be in no stored sum."""
        if not (self.epoch.ledger.released and self.epoch.is_server(self._index)):
            return False
        proposers = self.epoch.layout.iterate_proposers(self.epoch.height)
        return (
            self.epoch.ledger.has_recovered_batch
            or any(vote.log_ballot for vote in self._inventory.get_inventory())
            or (
                self._detector.find_unsuspected(proposers) == self._index
                and self._proposer.lacks_inventory
            )
        )

    def _needs_renewal(self) -> bool:
        """Return whether this is one of `ReturnedServers`. Its requests cause their polls."""
        layout, status = self.epoch.layout, self._freshness.get_acceptor_status(self.epoch.height)
        if status is AcceptorStatus.WIPED:
            return self._index in layout.fleet_rule.servers
        return self._index in find_required_servers(layout)

    def _check_missed_votes(self) -> None:
        """Repair a holder that was cut off, once a round that waits for the heal has had time."""
        if self._heartbeats.lacks_quorum and self._index in self.cell.rule.members:
            self._repair_time = self._clock.now + self._timing.demand_lease_seconds
        elif self._repair_time is not None and self._clock.check_deadline(self._repair_time):
            self._repair_time = None
            self._repair.repair_open_attempt()

    def _probe_successors(self) -> None:
        """Find the silent peers on the way of the tally and the labels before those are sent."""
        closing_time = self.holder.closing_time
        is_recent = self._clock.now < closing_time + 2 * self._detector.hedge_timeout_seconds
        if is_recent and not self.relay.has_proposal():
            self._runner.probe_consumers(closing_time)
            self.relay.probe_children(closing_time)

    def _send_freshness_request(self) -> None:
        height = self.epoch.height
        self._clock.schedule_tick()
        leader = self._detector.select_peer(self.cell.iterate_leaders(height))
        # A wiped process asks again at once: the first poll has shown whether it is tolerated.
        key = self._freshness.has_proof and height > BOOTSTRAP_HEIGHT
        backup, period = None, self._timing.max_retry_delay_seconds
        if self._refusal_time is not None:  # after a mere delay, a backup would add to an overload
            candidates = self.cell.iterate_leaders(height)
            backup = self._detector.select_backup(candidates, self._refusal_time - period, period)
        for rank, peer in enumerate(dict.fromkeys((leader, backup))):
            if peer is not None and self._retries.should_transmit((key, rank), peer):
                peers = PeerSet.from_indices([self._index] if height == BOOTSTRAP_HEIGHT else [])
                incarnations = self._freshness.list_incarnations(self.epoch)
                request = FreshnessRequest(height, self._nonce, 0, peers, incarnations)
                self._outbox.send_message(peer, request)

    def _handle_freshness_request(self, sender: int, request: FreshnessRequest) -> None:
        if request.level < self._router.top_level:
            self._forwarder.handle_request(sender, request)
            is_leader = request.level == 0 and self.epoch.is_server(self._index)
            if is_leader and self._forwarder.has_blocked_proposer:
                refusal = RouteRefused(self.epoch.height, 0, NO_PEERS, is_from_leader=True)
                self._outbox.send_message(sender, refusal)
        else:
            self._proposer.handle_freshness_request(sender, request)

    def _ensure_connections(self) -> None:
        """Leaders wait for a voter that they reach, and the standby parent brings the result."""
        absent = self._absent | self._detector.refusing
        leaders = self.cell.list_connected_leaders(self.epoch.height, absent)
        self._leases.check_timeouts(leaders, is_vote_admitted=self.voter.state == "admitted")
        if self.voter.state != "admitted":
            self._connections.ensure_leader_connections(leaders)
        if self.voter.state != "none":
            self._connections.ensure_connections(self._standby_parents)

    def _warm_up(self) -> None:
        """Take handshakes, phase 1 and the codec's tables off the next round's critical path."""
        index, epoch = self._index, self.epoch
        self.voter.warm_up()
        self.cell_leader.warm_up()
        self._proposer.warm_up()
        leader = self.cell.get_first_leader(epoch.height)
        if index in epoch.layout.absent:  # otherwise the cell does not wait for its vote
            self._detector.send_ping(leader)
        peers = [leader, *self._uploader.list_first_delegates()]
        if leader == index:
            peers.append(next(self._router.iterate_candidates(1, self.cell.index)))
        if peers[1] == index:  # it disperses; of two peers that do, the lower index connects
            peers += [
                holder
                for holder in self.cell.holders
                if holder > index
                or holder in self._disperser.delegates
                or index not in self.cell.rule.members
            ]
        peers += self._standby_parents
        peers += epoch.graph.list_consuming_peers(index, epoch.height)
        for peer in dict.fromkeys(peers):
            self._outbox.open_connection(peer)

    def _handle_upload(self, sender: int, upload: Upload) -> None:
        if self._quota.reserve_vote(sender, upload.vote_id):
            self._disperser.handle_upload(sender, upload)

    def _handle_fragments(self, sender: int, message: StoreFragments) -> None:
        fragments = list(filter(self._quota.reserve_fragment, message.fragments))
        message = StoreFragments(message.height, fragments)
        self.holder.handle_fragments(sender, message)
        self._disperser.record_fragments(message.fragments)

    def _handle_log_reply(self, sender: int, message: CellReply) -> None:
        self._log_confirmations.handle_acceptor_reply(sender, message.reply)
        self.cell_leader.handle_log_reply(sender, message)

    def _handle_view(self, sender: int, view: CellView) -> None:
        if view.status is not None:
            self.round_status = view.status
            self._handle_quorum_time(sender, view.status.progress.quorum_time)
            self.voter.add_active_leader(sender, view.status)
        if view.absent is not None:
            self._set_absent_peers(sender, view.absent & self.cell.voters)

    def _handle_quorum_time(self, leader: int, time: float | None) -> None:
        """Store it, or correct it: both `leader` and the proposer may have missed the quorum."""
        if time is None or not self.epoch.is_server(self._index):
            return
        supervisor = self._proposer.supervisor
        supervisor.store_quorum_time(time)
        if supervisor.quorum_time != time and leader != self._index:
            request = AdmitRequest(self.epoch.height, None, quorum_time=supervisor.quorum_time)
            self._outbox.send_message(leader, request)

    def _handle_admit_request(self, sender: int, request: AdmitRequest) -> None:
        if request.quorum_time is not None and self.epoch.is_server(sender):
            self._proposer.supervisor.store_quorum_time(request.quorum_time)
        if request.vote_id is None or self._quota.reserve_vote(sender, request.vote_id):
            self.cell_leader.handle_admit_request(sender, request)

    def _set_absent_peers(self, leader: int, absent: PeerSet) -> None:
        self._absent = absent
        for peer in self.cell.list_connected_leaders(self.epoch.height, absent):
            if peer in self._detector.suspected - absent:  # it has returned
                self._detector.send_ping(peer)
        self.cell_leader.handle_view(leader, absent)
        self._detector.adopt_suspicions(absent)
        self.voter.set_absent_peers(absent)
        self._disperser.set_absent_peers(absent)
        if self._index in self.cell.rule.members:
            self.holder.set_absent_peers(absent)
        self._clock.schedule_check(self._clock.now)

    def _handle_dispersal_request(self, sender: int, request: DispersalRequest) -> None:
        if request.voter == self._index:
            self.voter.handle_dispersal_request(sender, request)
        else:
            self._disperser.handle_request(sender, request)

    def _handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        self._uploader.handle_upload_request(sender, request)
        self.cell_leader.handle_upload_request(sender, request)

    def _route_report(self, sender: int, message: CellReport) -> None:
        report = self._router.receive_report(sender, message)
        if report.level == self._router.top_level:
            self._proposer.handle_report(sender, report)
        else:
            self._report_forwarder.handle_report(report)

    def _route_changes(self, sender: int, request: ChangeRequest) -> None:
        if request.level < self._router.top_level:
            self.change_forwarder.handle_request(sender, request)
        else:
            self._proposer.handle_change_request(sender, request)

    def _route_close_request(self, sender: int, request: CloseRequest) -> None:
        self._router.check_address(request.level, request.cells)
        if request.level == 0:
            self.cell_leader.handle_close_request(sender, request)
        else:
            self._report_forwarder.handle_close_request(sender, request)

    def _route_loss(self, sender: int, message: InputLost) -> None:
        self._router.check_address(message.level, PeerSet.from_indices([message.cell_index]))
        if message.level == self._router.top_level:
            self._proposer.supervisor.losses.add_report(message)
        elif not self._is_intermittent:  # no server takes its word for a loss
            self._report_forwarder.handle_loss(message)

    def _route_refusal(self, sender: int, refusal: RouteRefused) -> None:
        if refusal.is_from_leader:
            if self._refusal_time is None:
                self._refusal_time = self._clock.now
            return
        if refusal.proposer is None:
            self._router.check_address(refusal.level, refusal.cells)
        else:
            self._forwarder.handle_blocked_proposer(refusal.proposer)
        if refusal.proposer is not None and refusal.level == 0:
            self.cell_leader.handle_blocked_proposer(refusal.proposer)
        elif refusal.proposer is None and refusal.level == self._router.top_level:
            self._proposer.supervisor.handle_unreachable_cells(refusal.cells)
        else:
            self._report_forwarder.handle_refusal(refusal)

    def _handle_attendance_request(self, sender: int, request: AttendanceRequest) -> None:
        view = self._proposer.supervisor
        unreachable = (
            view.unreachable if view.is_voting else self._heartbeats.find_unreachable_peers()
        )
        reply = AttendanceReply(request.height, view.is_voting, view.admitted, unreachable)
        self._outbox.send_message(sender, reply)
