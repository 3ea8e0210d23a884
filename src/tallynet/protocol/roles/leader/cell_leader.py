"""The cell leader admits the votes of its cell, and reports the cell's state to the proposer.

Any acceptor of the cell can lead. The role starts when a peer is addressed as the leader, or for
the first candidate at warm-up; replication/election.py decides who has it.
"""

import itertools
import math
from collections.abc import Callable
from functools import cached_property
from random import Random

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.cell_log import CellReply
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    CellView,
    ReceiptRequest,
    Receipts,
    RoundStatus,
    SlotFree,
    UploadRequest,
)
from tallynet.protocol.messages.election import Priority
from tallynet.protocol.messages.gateway import PhoneAdmitRequest
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    ClosingStage,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.leader_load import compute_leader_load
from tallynet.protocol.placement.placement import get_uplink_kbps, has_low_bandwidth
from tallynet.protocol.placement.redundancy import compute_storage_requirement
from tallynet.protocol.records.cell_log import (
    Admissions,
    CellEntry,
    VoteId,
    compute_closed_set_checksum,
)
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import Uplinks
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.election import Election
from tallynet.protocol.roles.leader.cell_replicator import CellReplicator
from tallynet.protocol.roles.leader.closing_policy import ClosingPolicy
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.leader.holder_survey import HolderSurvey
from tallynet.protocol.roles.leader.late_voters import LateVoterNotifier
from tallynet.protocol.roles.leader.paced_sender import PacedSender
from tallynet.protocol.roles.leader.phone_admissions import PhoneAdmissionReporter
from tallynet.protocol.roles.leader.predecessor_watch import PredecessorWatch
from tallynet.protocol.roles.leader.progress_announcer import ProgressAnnouncer
from tallynet.protocol.roles.leader.report_sender import ReportSender
from tallynet.protocol.roles.leader.voter_presence import VoterPresence
from tallynet.protocol.services.dispersal.burst import Burst
from tallynet.protocol.services.routing.router import Router
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.voter_leases import VoterLeases
from tallynet.protocol.versions import VERSION_8

# The batch interval is that of a cell of this size. A smaller one may send as many frames a second.
FULL_HOLDER_COUNT = 96
MIN_BATCH_INTERVAL_FRACTION = 1 / 4  # each batch also costs every holder an fsync
LISTED_VOTER_BYTES = 3  # in a `ReceiptRequest`


class CellLeader:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        cell: Cell,
        store: VoteStore,
        acceptor: DurableAcceptor,
        election: Election,
        router: Router,
        leases: VoterLeases,
        has_proposal: Callable[[], bool],
        get_quorum_time: Callable[[], float | None],
        phones: PhoneAdmissionReporter,
        burst: Burst,
        is_restarted: bool,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch = store.epoch
        self._cell = cell
        self._unlisted = cell.voters - epoch.ledger.voters  # no other voter is admitted
        self._unlisted_count = len(self._unlisted)
        self._store = store
        self._router = router
        self._phones = phones
        self._burst = burst
        self._has_proposal = has_proposal
        self._get_quorum_time = get_quorum_time
        self._is_first_candidate = cell.get_first_leader(epoch.height) == self._index
        member = epoch.registry.members.get(self._index, environment.identity.certificate)
        acceptor_count = len(cell.holders) + len(cell.other_voters)
        self._load = compute_leader_load(acceptor_count, get_uplink_kbps(member))
        self._sender = sender = PacedSender(environment, member)
        self._tracker = DispersalTracker(environment, detector, sender, epoch.height, cell)
        self._log = CellReplicator(
            environment,
            detector,
            sender,
            random,
            epoch.height,
            cell,
            acceptor,
            election,
            self._handle_commit,
        )
        self._presence = VoterPresence(
            environment, detector, sender, epoch, cell, leases, is_restarted
        )
        self._late_voters = LateVoterNotifier(environment, detector, epoch, cell)
        self._predecessors = PredecessorWatch(environment, detector)
        self._survey = HolderSurvey(environment, detector, cell)
        self._election = election
        self._closing = ClosingPolicy(environment, self._tracker, self._presence)
        self._progress = ProgressAnnouncer(environment, detector, sender, self._presence.acceptors)
        self._reports = ReportSender(
            environment,
            detector,
            router,
            len(self._presence.acceptors),
            epoch.settings.quorum_percent,
            bool(epoch.layout.placement.phones),
            has_proposal,
        )
        self._uplinks: Uplinks = {}
        self._claims: dict[int, VoteId] = {}  # by voter: the vectors that wait for `SlotFree`
        self._voting_time = math.inf  # when this peer first learned of a vote
        self.is_leading = False
        self._takeover_time = -math.inf
        self._batch_time = -math.inf  # of the last request for receipts, or when one became useful
        self._requested_voters: set[int] | None = None  # pending at this leader's last request
        self._last_listed_voter = -1  # of the last request that has listed only some voters
        self._redirection_time = -math.inf  # the earliest for a request of missing fragments

    @property
    def _is_voting(self) -> bool:
        return self._voting_time < math.inf

    @property
    def _is_blocked(self) -> bool:
        return self._is_voting and self._log.is_blocked and not self._get_committed()[1]

    @property
    def _is_successor(self) -> bool:
        return self._log.has_adopted_log or not self._is_first_candidate

    @property
    def _is_stalled(self) -> bool:
        progress_time = max(self._tracker.progress_time, self._voting_time)
        return self._clock.now >= progress_time + self._timing.ping_interval_seconds

    @cached_property
    def _phone_batch_interval_seconds(self) -> float:
        """A phone stays awake, and keeps its connection, for two batches."""
        holders, members = self._cell.holders, self._epoch.registry.members
        share = min(1, max(MIN_BATCH_INTERVAL_FRACTION, len(holders) / FULL_HOLDER_COUNT))
        is_thin = any(has_low_bandwidth(members[holder]) for holder in holders)
        return self._timing.batch_interval_seconds * (1 if is_thin else share)

    def list_waiting_voters(self) -> list[int]:
        """Return the reachable voters whose votes the cell has not admitted."""
        voters = self._tracker.uncommitted
        return [voter for voter in voters if voter not in self._detector.suspected]

    def get_priority(self) -> Priority:
        return Priority.POLLING if self._log.is_preparing else Priority.NONE

    def estimate_rival_delay(self) -> float:
        return 0.0

    def list_followers(self) -> PeerSet:
        proposers = self._router.iterate_candidates(self._router.top_level, self._cell.index)
        peers = self._presence.acceptors | PeerSet.from_indices(itertools.islice(proposers, 2))
        return peers - self._detector.suspected

    def handle_rival_exit(self) -> None:
        self._reports.last_report = None
        self._presence.expire_views()

    def warm_up(self) -> None:
        """Run phase 1 before the first vote arrives."""
        if self._is_first_candidate:
            self._log.check_timeouts()

    def handle_admit_request(self, sender: int, request: AdmitRequest) -> None:
        if request.vote_id is None:
            self._take_role(sender)
            # The view that `quorum_time` corrects would cause the same request again.
            if request.quorum_time is None:
                self._progress.send_progress(sender)
            return
        if sender not in self._cell.voters:
            raise RemoteProtocolError(f"peer {sender} is no voter of cell {self._cell.index}")
        if sender not in self._unlisted:
            return
        is_repeated = sender in self._tracker.announced or sender in self._claims
        if request.is_slot_unknown:
            self._claims[sender] = request.vote_id
            self._answer_claims()
        else:
            self._claims.pop(sender, None)
            self._add_announcement(sender, request.vote_id)
        self._presence.handle_announcement(sender, request)
        if request.uplink_kbps:
            self._uplinks[sender] = request.uplink_kbps
        self._take_role(sender)
        admissions, is_closed = self._get_committed()
        if is_closed or sender in admissions:
            self._send_admission(sender, admissions.get(sender))
        if is_repeated:
            self._progress.send_progress(sender)
        self._propose_entry()
        if self.is_leading and not self._find_unannounced_voters() - self._detector.suspected:
            self._send_report()

    def handle_phone_request(self, gateway: int, request: PhoneAdmitRequest) -> None:
        """A closing cell gives a new voter no answer: the gateway asks again at the next height.

        Otherwise a steady stream of phones would keep it from draining.
        """
        voter, delegate = request.voter, request.delegate
        if voter not in self._cell.voters or delegate not in self._cell.rule.members:
            raise RemoteProtocolError(f"voter {voter} or delegate {delegate} is of another cell")
        if voter in self._epoch.registry.acceptors or voter in self._epoch.ledger.voters:
            raise RemoteProtocolError(f"voter {voter} is no phone, or is already listed")
        self._take_role(gateway)
        self._phones.add_request(voter, gateway)
        admissions, is_closed = self._get_committed()
        is_closed |= (
            self._closing.stage is not ClosingStage.OPEN and voter not in self._tracker.announced
        )
        if voter in admissions:
            self._phones.report_admissions({voter: admissions[voter]})
        elif not is_closed and voter not in self._tracker.durable:
            self._tracker.add_announcement(voter, request.vote_id, announcer=delegate)
            self._phones.add_claim(voter, gateway, delegate)
            self._answer_claims()
            self._clock.schedule_check(self._clock.now + self._phone_batch_interval_seconds)

    def handle_receipts(self, sender: int, receipts: Receipts) -> None:
        self._tracker.handle_receipts(sender, receipts)
        self._clock.schedule_check(self._clock.now + self._detector.hedge_timeout_seconds)
        self._propose_entry()

    def handle_log_reply(self, sender: int, reply: CellReply) -> None:
        self._log.handle_reply(sender, reply)
        self._answer_claims()
        self._propose_entry()

    def handle_view(self, sender: int, absent: PeerSet) -> None:
        self._presence.handle_view(sender, absent)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        if (voter := sender if request.is_own else request.voter) is not None:
            self._tracker.withdraw_announcement(voter, sender)

    def has_uninformed_holder(self) -> bool:
        return self._log.has_uninformed_holder()

    def handle_blocked_proposer(self) -> None:
        self._reports.has_refusal = True

    def handle_close_request(self, sender: int, request: CloseRequest) -> None:
        self._closing.advance_stage(request.stage)
        if not self.is_leading:
            self._reports.last_report = None
        if not request.is_answer:  # or a backup's own reports would keep it leading
            self._take_role(sender)
        self._voting_time = min(self._voting_time, self._clock.now)
        if self.is_leading and sender != self._reports.recipient:
            self._router.send_report(sender, replace(self._build_report(), is_answer=True))
        self._propose_entry()
        status = RoundStatus(self._closing.is_sealed, request.progress, self._is_blocked)
        self._progress.view = CellView(self._epoch.height, status=status)
        self._announce_progress()

    def check_timeouts(self) -> None:
        self._sender.check_timeouts()
        if self._is_leader_silent():
            self._election.challenge_leader()
            self._survey.handle_silent_leader()
            self._voting_time = min(self._voting_time, self._clock.now)
        if not self._is_voting:
            if self._election.is_elected:
                self._log.check_timeouts()
            return
        self._clock.schedule_tick()
        if self._log.is_blocked:
            self._election.handle_missing_quorum()
        elif self._log.proposed is not None:
            self._election.handle_present_quorum()
        was_leading, self.is_leading = self.is_leading, self._election.should_lead()
        if was_leading != self.is_leading and not self._is_first_candidate:
            if self.is_leading:
                self._takeover_time = self._clock.now
                self._detector.ping_peers(self._presence.acceptors)  # rarely only one has failed
            self._presence.share_view(self._find_answered_voters())
        if not self.is_leading:
            self._requested_voters = None
            self._log.stop_leading()
            return
        self._lead_voting()
        self._send_report()

    def _lead_voting(self) -> None:
        missing = self._find_unannounced_voters()
        self._presence.watch_voters(missing, self._is_stalled, self._voting_time)
        if not self._get_committed()[1]:
            self._presence.request_leases(missing, self._list_pending_voters, self._voting_time)
        self._announce_progress()
        if self._presence.check_outage_view():
            self._presence.share_view(self._find_answered_voters())
        if self._get_committed()[1]:
            if not self._has_proposal():
                self._survey.check_closed_cell()
            return
        self._log.check_timeouts()
        proposed, is_blocked = self._log.proposed, self._log.is_blocked
        if proposed is None or is_blocked:
            self._presence.expire_views()
        # Holders return one by one, and each redirection causes a restore later.
        if is_blocked or self._has_stale_suspicions():
            self._redirection_time = self._clock.now + self._timing.ping_interval_seconds
        if proposed is not None and not is_blocked:
            self._tracker.request_returned_fragments(proposed.admissions, is_batch_due=False)
            if self._clock.check_deadline(self._redirection_time):
                if self._phones.has_requests:  # each pass examines every vote in flight
                    self._redirection_time = self._clock.now + self._phone_batch_interval_seconds
                self._tracker.request_missing_fragments(proposed.admissions)
                if self._store.allows_hedges and not missing - self._detector.suspected:
                    self._tracker.hedge_last_votes(proposed.admissions)
            self._answer_claims()
            self._propose_entry()
            self._start_next_batch()
            self._late_voters.notify_voters(missing, self._voting_time)

    def _has_stale_suspicions(self) -> bool:
        """Return whether holders are returning: many, or any just as this peer takes the role."""
        detector, start_time = self._detector, self._clock.now - self._timing.ping_interval_seconds
        min_count = 1 if self._voting_time >= start_time else MIN_SILENT_COUNT
        return (
            sum(detector.has_returned_since(h, start_time) for h in self._cell.holders) >= min_count
        )

    def _add_announcement(self, voter: int, vote_id: VoteId) -> None:
        if not self._has_pending_voter():
            self._batch_time = self._clock.now
            if self._clock.now < self._takeover_time + self._timing.batch_interval_seconds:
                self._clock.schedule_check(self._clock.now)
        # A server whose request has not ended a suspicion uploads through the tunnel.
        is_tunneled = voter in self._detector.suspected and self._epoch.is_server(voter)
        self._tracker.add_announcement(voter, vote_id, self._index if is_tunneled else voter)

    def _answer_claims(self) -> None:
        """Let a voter upload if no vector that it may have forgotten is admitted or durable."""
        proposed = self._log.proposed
        if proposed is None or not (self._claims or self._phones.claims) or self._log.is_blocked:
            return
        self._phones.request_uploads(proposed)
        for voter, vote_id in list(self._claims.items()):
            if voter in proposed.admissions or proposed.is_closed:
                del self._claims[voter]  # the commit, or its next request, answers it
            elif voter not in self._tracker.durable:
                del self._claims[voter]
                self._add_announcement(voter, vote_id)
                self._outbox.send_message(voter, SlotFree(self._epoch.height))

    def _start_next_batch(self) -> None:
        """Send each holder one frame: the last batch's entry, the view, and the next request."""
        interval = self._timing.batch_interval_seconds
        is_needed = self._has_pending_voter() or self._presence.has_view_changed
        if not is_needed or self._burst.check_extension():
            return
        if self._phones.has_requests:
            interval = self._phone_batch_interval_seconds
        interval *= max(1, self._load)
        idle_seconds = self._batch_time - max(
            self._tracker.progress_time, self._tracker.request_time
        )
        interval = min(max(interval, idle_seconds / 2), self._timing.max_retry_delay_seconds)
        # The holders have sent a predecessor the receipts of the votes that are announced again.
        if self._batch_time < self._takeover_time + self._timing.batch_interval_seconds:
            interval = min(interval, self._detector.hedge_timeout_seconds / 2)
        if not self._clock.check_deadline(self._batch_time + interval):
            return
        self._batch_time = self._clock.now
        self._clock.schedule_check(self._batch_time + interval)
        pending = self._list_pending_voters()
        self._propose_entry(is_due=True)
        if (proposed := self._log.proposed) is not None:
            self._tracker.request_returned_fragments(proposed.admissions, is_batch_due=True)
        self._presence.share_view(self._find_answered_voters())
        if pending:
            request = self._limit_request(self._build_receipt_request(pending))
            self._tracker.record_receipt_request(pending)
            for holder in self._cell.holders:
                if holder not in self._detector.suspected:
                    self._outbox.send_message(holder, request)
                    self._detector.expect_reply(holder)

    def _build_receipt_request(self, pending: list[int]) -> ReceiptRequest:
        """List only the overdue votes, unless the holders may have votes that are not announced.

        A receipt of several votes counts only once this peer has all their announcements.
        """
        previous, self._requested_voters = self._requested_voters, set(pending)
        height, is_compact = self._epoch.height, self._tracker.is_compact
        if (
            previous is None
            or self._is_successor
            or self._detector.has_outage
            or self._phones.has_requests
        ):
            return ReceiptRequest(height, pending, is_compact)
        overdue = [voter for voter in pending if voter in previous]
        return ReceiptRequest(height, overdue, is_compact, includes_new=True)

    def _limit_request(self, request: ReceiptRequest) -> ReceiptRequest:
        """List as many voters as one burst can carry to all holders. The others follow in turn."""
        max_count = self._sender.burst_bytes / LISTED_VOTER_BYTES / len(self._cell.holders)
        batch_count = max(1, math.ceil(len(request.voters) / max_count))
        # `includes_new` covers the other votes, unless a predecessor has got their receipts.
        interval_count = max(1, self._load) * (batch_count if self._is_successor else 1)
        self._tracker.poll_delay_seconds = (
            interval_count - 1
        ) * self._timing.batch_interval_seconds
        if batch_count == 1:
            return request
        last = self._last_listed_voter
        voters = sorted(request.voters, key=lambda voter: (voter <= last, voter))[: int(max_count)]
        self._last_listed_voter = voters[-1]
        return replace(request, voters=voters, includes_new=True)

    def _is_leader_silent(self) -> bool:
        vote_count = len(self._store.fragments)
        if not vote_count or self.is_leading or self._has_proposal():
            return False
        return self._predecessors.check_predecessors(
            self._election.iterate_candidates(), self._presence.absent, vote_count
        )

    def _announce_progress(self) -> None:
        if self.is_leading and self._is_stalled:
            self._progress.announce_progress(self._voting_time)

    def _list_pending_voters(self) -> list[int]:
        return self._tracker.list_pending_voters(
            (self._log.proposed or self._log.committed).admissions
        )

    def _has_pending_voter(self) -> bool:
        log = self._log.proposed or self._log.committed
        return self._tracker.has_pending_voter(log.admissions)

    def _find_answered_voters(self) -> PeerSet:
        """Return the acceptors that need no delegate any more."""
        acceptors = self._presence.acceptors
        if self._get_committed()[1]:
            return acceptors
        admitted = self._get_admitted_voters()
        if not self._log.is_recovered:
            admitted |= PeerSet.from_indices(self._log.read_accepted_admissions())
        return (acceptors - self._unlisted) | (acceptors & admitted)

    def _find_unannounced_voters(self) -> PeerSet:
        peers = self._presence.acceptors & self._unlisted  # no phone announces its own vote
        return peers - self._get_admitted_voters() - self._tracker.announced_voters

    def _take_role(self, sender: int) -> None:
        if self._index not in self._presence.acceptors:
            return
        self._election.add_request(sender)
        if not self._is_voting:
            self._voting_time = self._clock.now
            self._clock.schedule_check(self._clock.now)
        self._clock.schedule_tick()

    def _get_committed(self) -> tuple[Admissions, bool]:
        """Return the admissions, and whether they are the closed set.

        A new leader that knows the closed set needs no quorum, so a closed cell is never blocked.
        """
        closed_set = self._store.get_closed_set(self._cell.index)
        return (self._log.committed.admissions, False) if closed_set is None else (closed_set, True)

    def _get_admitted_voters(self) -> PeerSet:
        return self._closed_summary[0] if self._get_committed()[1] else self._log.committed.voters

    @cached_property
    def _closed_summary(self) -> tuple[PeerSet, int]:
        """The voters and the checksum of the closed set. Read it only once that is known."""
        admissions, _ = self._get_committed()
        return PeerSet.from_indices(admissions), compute_closed_set_checksum(admissions)

    def _propose_entry(self, is_due: bool = False) -> None:
        """Append the durable votes if a batch is due, or if no other vote is on its way."""
        proposed = self._log.proposed
        if proposed is None or proposed.is_closed:
            return
        if not is_due and self._closing.stage is ClosingStage.OPEN and self._has_pending_voter():
            return
        durable = self._tracker.durable.items()
        batch = dict(sorted(vote for vote in durable if vote[0] not in proposed.admissions))
        is_complete = len(proposed.admissions) + len(batch) == self._unlisted_count
        pending = self._list_pending_voters()
        missing = (self._presence.acceptors & self._unlisted) - proposed.voters
        missing -= PeerSet.from_indices(batch)
        is_close = is_complete or self._closing.should_close(
            missing, pending, self._voting_time, self._is_successor
        )
        if is_close or (batch and (is_due or not pending)):
            if is_close and not is_complete:
                self._outbox.count_mark(Mark.CELL_CLOSED_ON_REQUEST)
            requirement = compute_storage_requirement(self._epoch.layout, self._cell)
            lacking_holders = self._tracker.find_lacking_holders(batch, requirement.assumed_count)
            missed_count = len(lacking_holders & self._detector.suspected)
            stored_count = len(self._cell.holders) - missed_count
            is_partial = bool(batch) and stored_count < requirement.minimum_count
            entry = CellEntry(batch, is_close, lacking_holders, is_partial)
            self._log.append_entry(entry, self._tracker.find_unreported_votes(batch))

    def _handle_commit(self, added: Admissions) -> None:
        self._tracker.record_commit(added)
        if self._log.committed.is_closed:
            self._store.add_closed_set(self._cell.index, self._log.committed.admissions)
        self._send_report()
        for voter, vote_id in self._phones.report_admissions(added).items():
            if voter in self._presence.acceptors:  # a phone's gateway may have asked another leader
                self._send_admission(voter, vote_id)
                self._progress.send_progress(voter)

    def _send_admission(self, voter: int, vote_id: VoteId | None) -> None:
        admission = Admission(self._epoch.height, vote_id, self._election.is_backup)
        self._outbox.send_message(voter, admission)

    def _send_report(self) -> None:
        """An outbound-only peer reports only that it is blocked, and the end of that.

        Holders ignore its ballots, so its other reports would deny that the leader is blocked.
        """
        reports = self._reports
        was_blocked = reports.last_report is not None and reports.last_report.blocked_cells
        if self._epoch.is_server(self._index) or self._is_blocked or was_blocked:
            reports.send_report(self._build_report())
        else:
            reports.recipient = None

    def _build_report(self) -> CellReport:
        height = self._epoch.height
        is_closed, admitted = self._get_committed()[1], self._get_admitted_voters()
        unreachable = self._presence.report_unreachable_voters()
        # Announced votes are not waited for here: a draining cell waits for them by itself.
        missing = NO_PEERS if is_closed else self._find_unannounced_voters()
        if is_closed and self._closing.stage is ClosingStage.OPEN:  # perhaps for a checkpoint
            missing = self._unlisted - admitted
        is_waiting = self._presence.is_vote_expected(missing, self._voting_time)
        cells = PeerSet.from_indices([index := self._cell.index])
        is_blocked = self._is_blocked
        submitted = NO_PEERS
        if is_blocked:
            submitted = self._tracker.announced_voters | PeerSet.from_indices(self._claims)
        is_recovering = not (is_closed or self._log.is_recovered)
        reports_recovery = is_recovering and self._epoch.settings.cluster_version >= VERSION_8
        return CellReport(
            height,
            level=1,
            cells=cells,
            is_voting=self._is_voting and not reports_recovery,
            admitted=admitted,
            unreachable=unreachable,
            returned=self._presence.find_returned_voters(self._timing.max_retry_delay_seconds),
            waiting_cells=cells if is_waiting else NO_PEERS,
            blocked_cells=cells if is_blocked else NO_PEERS,
            closed_set_checksums={index: self._closed_summary[1]} if is_closed else {},
            uplinks=dict(self._uplinks) if is_closed else {},
            blocked_voters=submitted,
            quorum_time=self._get_quorum_time(),
            is_checkpoint=self._closing.stage is ClosingStage.CHECKPOINT,
        )
