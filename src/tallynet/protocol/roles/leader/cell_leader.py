"""The cell leader admits the votes of its cell, and reports the cell's state to the proposer.

Any voter of the cell can lead. The role starts when a peer is addressed as the leader, or for the
first candidate at warm-up, and lasts while no earlier candidate is reachable.
"""

import math
from random import Random

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.batch_timer import BatchTimer
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import CellReply
from tallynet.protocol.messages.dispersal import (
    Admission,
    AdmitRequest,
    CarryReply,
    LeadRequest,
    Receipts,
    UploadRequest,
)
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    ProgressReport,
    ProposerBlocked,
    Route,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, CellEntry, compute_closed_set_checksum
from tallynet.protocol.records.registry import compute_share
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import Uplinks
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.role_requests import RoleRequests
from tallynet.protocol.roles.leader.cell_replicator import CellReplicator
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.leader.migration_tracker import MigrationTracker
from tallynet.protocol.services.routing.router import Router, send_routed_reply
from tallynet.protocol.services.tallying.vote_store import VoteStore

# If the fleet has no quorum, every proposer is blocked, and each one that is asked polls all peers.
MAX_BACKUP_PROPOSER_COUNT = 2


class CellLeader:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        cell: Cell,
        store: VoteStore,
        acceptor: DurableAcceptor,
        router: Router,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = epoch = store.epoch
        self._cell = cell
        self._store = store
        self._router = router
        self._tracker = DispersalTracker(environment, detector, epoch.height, cell)
        self._migrations = MigrationTracker(environment, detector, epoch, cell, self._tracker)
        self._log = CellReplicator(
            environment, detector, random, epoch.height, cell, acceptor, self._handle_commit
        )
        self._requests = RoleRequests(environment, detector)
        self._retries = detector.create_retries()
        self._absence_times: dict[int, float] = {}  # when a voter was last reported unreachable
        self._uplinks: Uplinks = {}
        self._blocked_proposers: dict[int, float] = {}  # until when each is taken as blocked
        self._voting_time = math.inf  # when this peer first learned of a vote
        self._call_deadline = math.inf  # by which every running outbound-only voter has called
        if self._index in cell.list_connected_leaders(epoch.height):
            self._call_deadline = self._clock.now + self._timing.call_timeout_seconds
        self._is_leading = False
        self._should_close = False
        self._batch_timer = BatchTimer(environment)
        self._last_report: CellReport | None = None
        self._last_progress: ProgressReport | None = None

    @property
    def _is_voting(self) -> bool:
        return self._voting_time < math.inf

    def warm_up(self) -> None:
        """Run phase 1 before the first vote arrives."""
        if next(self._cell.iterate_leaders(self._epoch.height)) == self._index:
            self._log.check_timeouts()

    def handle_admit_request(self, sender: int, request: AdmitRequest) -> None:
        if sender not in self._cell.voters:
            raise RemoteProtocolError(f"peer {sender} is no voter of cell {self._cell.index}")
        self._tracker.add_announcement(sender, request.vote_id, announcer=sender)
        if request.uplink_kbps:
            self._uplinks[sender] = request.uplink_kbps
        self._take_role(is_voting=True)
        admissions, is_closed = self._get_committed()
        if is_closed or sender in admissions:
            admission = Admission(self._epoch.height, admissions.get(sender))
            self._outbox.send_message(sender, admission)
        if self._last_progress is not None:
            self._outbox.send_message(sender, self._last_progress)
        self._propose_entry()

    def handle_lead_request(self, sender: int, request: LeadRequest) -> None:
        self._take_role(is_voting=True)

    def handle_receipts(self, sender: int, receipts: Receipts) -> None:
        self._tracker.handle_receipts(sender, receipts)
        self._propose_entry()

    def handle_log_reply(self, sender: int, reply: CellReply) -> None:
        self._log.handle_reply(sender, reply)
        self._propose_entry()

    def handle_carry_reply(self, sender: int, reply: CarryReply) -> None:
        self._migrations.handle_reply(sender, reply)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        self._tracker.withdraw_announcements(sender)

    def handle_blocked_proposer(self, sender: int, message: ProposerBlocked) -> None:
        expiry = self._clock.now + self._timing.max_request_gap_seconds
        self._blocked_proposers[message.proposer] = expiry

    def handle_close_request(self, route: Route, request: CloseRequest) -> None:
        if request.should_close and not self._should_close:
            self._should_close = True
            self._migrations.repeat_old_searches()
        self._migrations.handle_reachable_count(request.progress.reachable_count or 0)
        # A close request may only answer this peer's report, which must not keep a backup leading.
        if not self._is_leading:
            self._last_report = None
            self._take_role(is_voting=True)
        self._voting_time = min(self._voting_time, self._clock.now)
        if self._is_leading:  # this peer's own reports may go to another proposer
            send_routed_reply(
                self._environment, route, replace(self._build_report(), is_answer=True)
            )
        self._propose_entry()
        report = ProgressReport(self._epoch.height, self._should_close, request.progress)
        if self._is_leading and report != self._last_progress:
            self._last_progress = report
            for voter in self._cell.voters - self._detector.suspected:
                self._outbox.send_message(voter, report)

    def check_timeouts(self) -> None:
        if not self._is_voting:
            return
        self._clock.schedule_tick()
        candidates = self._cell.iterate_leaders(self._epoch.height)
        was_leading, self._is_leading = self._is_leading, self._requests.should_lead(candidates)
        if not self._is_leading:
            self._log.stop_leading()
            return
        if self._is_voting:
            first = next(self._cell.iterate_leaders(self._epoch.height))
            if not was_leading and first != self._index:  # a failure is rarely the only one
                self._detector.ping_peers(self._cell.voters)
            self._detector.ping_peers(self._cell.voters - self._epoch.layout.reachable)
            for voter in self._cell.holders + self._cell.other_voters:
                self._detector.watch_peer(voter)
            _, is_closed = self._get_committed()
            if not is_closed:
                self._log.check_timeouts()
            if not is_closed and self._log.proposed is not None:
                holders = self._tracker.request_missing_fragments(self._log.proposed.admissions)
                self._log.confirm_ballot(sorted(holders))
                self._migrations.request_votes(self._log.proposed.admissions)
                self._propose_entry()
            elif not (is_closed or self._should_close):  # phase 1 is slow on new connections
                self._migrations.request_votes(self._log.read_accepted_admissions())
        self._send_report()

    def _take_role(self, is_voting: bool) -> None:
        self._requests.add_request(self._cell.iterate_leaders(self._epoch.height))
        if is_voting and not self._is_voting:
            self._voting_time = self._clock.now
            self._clock.schedule_check(self._clock.now)
        self._clock.schedule_tick()

    def _get_committed(self) -> tuple[Admissions, bool]:
        """Return the admissions, and whether they are the closed set.

        A new leader that knows the closed set needs no quorum, so a closed cell is never blocked.
        """
        closed_set = self._store.get_closed_set(self._cell.index)
        return (self._log.committed.admissions, False) if closed_set is None else (closed_set, True)

    def _propose_entry(self) -> None:
        proposed = self._log.proposed
        if proposed is None or proposed.is_closed:
            return
        durable = self._tracker.durable
        batch = {voter: durable[voter] for voter in sorted(durable.keys() - proposed.admissions)}
        missing_count = len(self._cell.voters) - len(proposed.admissions) - len(batch)
        is_close = not missing_count or (
            self._should_close and not self._migrations.is_pending(proposed.admissions)
        )
        is_due = is_close
        if batch and not is_close:
            suspected = self._cell.voters & self._detector.suspected
            absent_count = sum(v not in batch and v not in proposed.admissions for v in suspected)
            is_due = missing_count == absent_count or self._batch_timer.should_flush(len(batch))
        if is_due:
            if is_close and missing_count:
                self._outbox.count_mark(Mark.CELL_CLOSED_ON_REQUEST)
            self._batch_timer.start_batch()
            self._log.append_entry(CellEntry(batch, is_close), self._tracker.find_holders(batch))

    def _handle_commit(self, added: Admissions) -> None:
        if self._log.committed.is_closed:
            self._store.add_closed_set(self._cell.index, self._log.committed.admissions)
        self._send_report()
        for voter, vote_id in added.items():
            self._outbox.send_message(voter, Admission(self._epoch.height, vote_id))

    def _send_report(self) -> None:
        """Report to the proposer and, past each blocked one, to a backup."""
        report = self._build_report()
        is_changed, self._last_report = report != self._last_report, report
        blocked = self._list_blocked_proposers(report.unreachable)
        for rank in range(1 + min(len(blocked), MAX_BACKUP_PROPOSER_COUNT)):
            report = replace(report, skipped=PeerSet.from_indices(blocked[:rank]))
            recipient = self._router.select_recipient(report)
            if recipient is not None and (
                self._retries.should_transmit(rank, recipient) or is_changed
            ):
                self._outbox.send_message(recipient, report)

    def _build_report(self) -> CellReport:
        height = self._epoch.height
        admissions, is_closed = self._get_committed()
        admitted = PeerSet.from_indices(admissions)
        unreachable = self._cell.voters & self._detector.suspected
        self._absence_times |= dict.fromkeys(unreachable, self._clock.now)
        # Peers return in groups after a partition or a restart, so a closed cell waits too.
        is_waiting = self._count_returned_voters(self._timing.close_delay_seconds) > 0 or (
            not is_closed and self._is_vote_expected(admissions)
        )
        return CellReport(
            height,
            self._cell.index,
            self._is_voting,
            admitted,
            unreachable,
            returned_count=self._count_returned_voters(self._timing.return_window_seconds),
            is_waiting=is_waiting,
            is_blocked=not is_closed and self._is_voting and self._log.is_blocked,
            closed_set_checksum=compute_closed_set_checksum(admissions) if is_closed else None,
            uplinks=dict(self._uplinks),
        )

    def _count_returned_voters(self, seconds: float) -> int:
        """Count the reachable voters that a report of the last `seconds` listed as unreachable."""
        start_time, suspected = self._clock.now - seconds, self._detector.suspected
        return sum(
            time > start_time and voter not in suspected
            for voter, time in self._absence_times.items()
        )

    def _is_vote_expected(self, admissions: Admissions) -> bool:
        detector, start_time = self._detector, self._voting_time
        missing = self._cell.voters - PeerSet.from_indices(admissions)
        if missing - detector.suspected or self._migrations.is_pending(admissions):
            return True
        # A voter that the last decision lists as unreachable pings the leader when it returns.
        missing &= self._epoch.layout.reachable
        members = self._epoch.registry.members
        # Failing to reach an outbound-only voter proves nothing before it has called this process.
        if self._clock.now < self._call_deadline and not all(
            members[voter].accepts_inbound or detector.was_heard(voter) for voter in missing
        ):
            return True
        # A suspicion from before the voting may be stale, unless a failed dial confirms it.
        return self._clock.now < start_time + self._timing.close_delay_seconds and not all(
            members[voter].accepts_inbound and detector.has_failed_since(voter, start_time)
            for voter in missing
        )

    def _list_blocked_proposers(self, unreachable: PeerSet) -> list[int]:
        """Return the proposers that find no quorum, oldest first, if this cell sees one."""
        voter_count = len(self._cell.voters)
        expiries = self._blocked_proposers.items()
        self._blocked_proposers = {peer: time for peer, time in expiries if self._clock.now < time}
        quorum = compute_share(voter_count, self._settings.quorum_percent)
        return list(self._blocked_proposers) if voter_count - len(unreachable) >= quorum else []
