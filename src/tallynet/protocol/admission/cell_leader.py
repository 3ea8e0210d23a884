"""The cell leader admits the votes of its cell, and reports the cell's state to the proposer.

Any voter of the cell can lead. The role starts when a peer is addressed as the leader, or for the
first candidate at warm-up, and lasts while no earlier candidate is reachable.
"""

import math

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.admission.batch_timer import BatchTimer
from tallynet.protocol.admission.cell_log import Admissions, CellEntry, compute_coverage
from tallynet.protocol.admission.cell_replicator import CellReplicator
from tallynet.protocol.admission.dispersal_tracker import DispersalTracker
from tallynet.protocol.admission.vote_store import VoteStore
from tallynet.protocol.chain.decision import Uplinks
from tallynet.protocol.closing.router import Router, send_answer
from tallynet.protocol.context import Context, Retries
from tallynet.protocol.marks import Mark
from tallynet.protocol.membership.registry import compute_share
from tallynet.protocol.messages import (
    Admission,
    AdmitRequest,
    CarryReply,
    CellReply,
    CellReport,
    Directive,
    FreshnessReply,
    FreshnessRequest,
    ProgressReport,
    ProposerBlocked,
    Receipts,
    Route,
    UploadRequest,
)
from tallynet.protocol.recovery.carry import CarryTracker
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.role_requests import RoleRequests
from tallynet.protocol.serialization import RemoteProtocolError
from tallynet.protocol.topology.layout import Cell

# If the fleet has no quorum, every proposer is blocked, and each one that is asked polls all peers.
MAX_BACKUP_PROPOSER_COUNT = 2


class CellLeader:
    def __init__(
        self,
        context: Context,
        cell: Cell,
        store: VoteStore,
        acceptor: DurableAcceptor,
        router: Router,
    ) -> None:
        self._context = context
        self._epoch = epoch = store.epoch
        self._cell = cell
        self._store = store
        self._router = router
        self._tracker = DispersalTracker(context, epoch.height, cell)
        self._carry = CarryTracker(context, epoch, cell, self._tracker)
        self._log = CellReplicator(context, epoch.height, cell, acceptor, self._handle_commit)
        self._requests = RoleRequests(context)
        self._retries = Retries(context)
        self._freshness_requests: dict[int, tuple[int, float]] = {}  # peer -> (nonce, expiry)
        self._absence_times: dict[int, float] = {}  # when a voter was last reported unreachable
        self._uplinks: Uplinks = {}
        self._blocked_proposers: dict[int, float] = {}  # until when each is taken as blocked
        self._voting_time = math.inf  # when this peer first learned of a vote
        self._is_leading = False
        self._should_close = False
        self._batch_timer = BatchTimer(context)
        self._last_report: CellReport | None = None
        self._last_progress: ProgressReport | None = None

    @property
    def _is_voting(self) -> bool:
        return self._voting_time < math.inf

    def warm_up(self) -> None:
        """Run phase 1 before the first vote arrives."""
        if next(self._cell.iterate_leaders(self._epoch.height)) == self._context.index:
            self._log.check_timeouts()

    def handle_freshness_request(self, sender: int, request: FreshnessRequest) -> None:
        context = self._context
        self._freshness_requests[sender] = (
            request.nonce,
            context.now + context.timing.demand_lease_seconds,
        )
        self._take_role(is_voting=False)

    def handle_freshness_reply(self, sender: int, reply: FreshnessReply) -> None:
        for peer, nonce in reply.nonces.items():
            if peer in self._freshness_requests and self._freshness_requests[peer][0] == nonce:
                del self._freshness_requests[peer]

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
            self._context.send_message(sender, admission)
        if self._last_progress is not None:
            self._context.send_message(sender, self._last_progress)
        self._propose_entry()

    def handle_receipts(self, sender: int, receipts: Receipts) -> None:
        self._tracker.handle_receipts(sender, receipts)
        self._propose_entry()

    def handle_log_reply(self, sender: int, reply: CellReply) -> None:
        self._log.handle_reply(sender, reply)
        self._propose_entry()

    def handle_carry_reply(self, sender: int, reply: CarryReply) -> None:
        self._carry.handle_reply(sender, reply)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        self._carry.withdraw_announcements(sender)

    def handle_blocked_proposer(self, sender: int, message: ProposerBlocked) -> None:
        expiry = self._context.now + 1.5 * self._context.timing.max_retry_delay_seconds
        self._blocked_proposers[message.proposer] = expiry

    def handle_directive(self, route: Route, directive: Directive) -> None:
        if directive.should_close and not self._should_close:
            self._should_close = True
            self._carry.repeat_old_searches()
        # A directive may only answer this peer's report, which must not keep a backup leading.
        if not self._is_leading:
            self._last_report = None
            self._take_role(is_voting=True)
        self._voting_time = min(self._voting_time, self._context.now)
        if self._is_leading:  # this peer's own reports may go to another proposer
            send_answer(self._context, route, replace(self._build_report(), is_answer=True))
        self._propose_entry()
        report = ProgressReport(self._epoch.height, self._should_close, directive.progress)
        if self._is_leading and report != self._last_progress:
            self._last_progress = report
            for voter in self._cell.voters - self._context.detector.suspected:
                self._context.send_message(voter, report)

    def check_timeouts(self) -> None:
        context, now = self._context, self._context.now
        if not (self._is_voting or self._freshness_requests):
            return
        context.schedule_tick()
        self._freshness_requests = {
            peer: request for peer, request in self._freshness_requests.items() if now < request[1]
        }
        candidates = self._cell.iterate_leaders(self._epoch.height)
        was_leading, self._is_leading = self._is_leading, self._requests.should_lead(candidates)
        if not self._is_leading:
            self._log.stop_leading()
            return
        if self._is_voting:
            first = next(self._cell.iterate_leaders(self._epoch.height))
            if not was_leading and first != context.index:  # a failure is rarely the only one
                context.detector.ping_peers(self._cell.voters)
            context.detector.ping_peers(self._cell.voters - self._epoch.layout.reachable)
            for voter in self._cell.holders + self._cell.other_voters:
                context.detector.watch_peer(voter)
            _, is_closed = self._get_committed()
            if not is_closed:
                self._log.check_timeouts()
            if not is_closed and self._log.proposed is not None:
                holders = self._tracker.request_missing_fragments(self._log.proposed.admissions)
                self._log.confirm_ballot(sorted(holders))
                self._carry.request_votes(self._log.proposed.admissions)
                self._propose_entry()
            elif not (is_closed or self._should_close):  # phase 1 is slow on new connections
                self._carry.request_votes(self._log.read_accepted_admissions())
        self._send_report()

    def _take_role(self, is_voting: bool) -> None:
        context = self._context
        self._requests.add_request(self._cell.iterate_leaders(self._epoch.height))
        if is_voting and not self._is_voting:
            self._voting_time = context.now
            context.schedule_check(context.now)
        context.schedule_tick()

    def _get_committed(self) -> tuple[Admissions, bool]:
        """Return the admissions, and whether they are the closed set.

        A new leader that knows the closed set needs no quorum, so a closed cell is never blocked.
        """
        closed_set = self._store.get_closed_set(self._cell.index)
        return (self._log.committed.admissions, False) if closed_set is None else (closed_set, True)

    def _propose_entry(self) -> None:
        context, proposed = self._context, self._log.proposed
        if proposed is None or proposed.is_closed:
            return
        durable = self._tracker.durable
        batch = {voter: durable[voter] for voter in sorted(durable.keys() - proposed.admissions)}
        missing_count = len(self._cell.voters) - len(proposed.admissions) - len(batch)
        is_close = not missing_count or (
            self._should_close and not self._carry.is_pending(proposed.admissions)
        )
        is_due = is_close
        if batch and not is_close:
            suspected = self._cell.voters & context.detector.suspected
            absent_count = sum(v not in batch and v not in proposed.admissions for v in suspected)
            is_due = missing_count == absent_count or self._batch_timer.should_flush(len(batch))
        if is_due:
            if is_close and missing_count:
                context.count_mark(Mark.CELL_CLOSED_ON_REQUEST)
            self._batch_timer.start_batch()
            self._log.append_entry(CellEntry(batch, is_close), self._tracker.find_holders(batch))

    def _handle_commit(self, added: Admissions) -> None:
        if self._log.committed.is_closed:
            self._store.add_closed_set(self._cell.index, self._log.committed.admissions)
        self._send_report()
        for voter, vote_id in added.items():
            self._context.send_message(voter, Admission(self._epoch.height, vote_id))

    def _send_report(self) -> None:
        """Report to the proposer and, past each blocked one, to a backup."""
        report = self._build_report()
        is_changed, self._last_report = report != self._last_report, report
        blocked = self._list_blocked_proposers(report.unreachable)
        for rank in range(1 + min(len(blocked), MAX_BACKUP_PROPOSER_COUNT)):
            report = replace(report, skipped=PeerSet.from_indices(blocked[:rank]))
            recipient = self._router.select_recipient(report)
            if recipient is not None and (self._retries.claim_send(rank, recipient) or is_changed):
                self._context.send_message(recipient, report)

    def _build_report(self) -> CellReport:
        context, height = self._context, self._epoch.height
        admissions, is_closed = self._get_committed()
        admitted = PeerSet.from_indices(admissions)
        unreachable = self._cell.voters & context.detector.suspected
        self._absence_times |= dict.fromkeys(unreachable, context.now)
        # Peers return in groups after a partition or a restart, so a closed cell waits too.
        is_waiting = self._count_returned_voters(context.timing.close_delay_seconds) > 0 or (
            not is_closed and self._is_vote_expected(admissions)
        )
        return CellReport(
            height,
            self._cell.index,
            self._is_voting,
            admitted,
            unreachable,
            # A suspected peer is pinged once per `ping_timeout_seconds`, so a heal shows gradually.
            returned_count=self._count_returned_voters(2 * context.timing.ping_timeout_seconds),
            is_waiting=is_waiting,
            is_blocked=not is_closed and self._is_voting and self._log.is_blocked,
            coverage=compute_coverage(admissions) if is_closed else None,
            nonces={peer: nonce for peer, (nonce, _) in self._freshness_requests.items()},
            uplinks=dict(self._uplinks),
        )

    def _count_returned_voters(self, seconds: float) -> int:
        """Count the reachable voters that a report of the last `seconds` listed as unreachable."""
        start_time, suspected = self._context.now - seconds, self._context.detector.suspected
        return sum(
            time > start_time and voter not in suspected
            for voter, time in self._absence_times.items()
        )

    def _is_vote_expected(self, admissions: Admissions) -> bool:
        context, detector, start_time = self._context, self._context.detector, self._voting_time
        missing = self._cell.voters - PeerSet.from_indices(admissions)
        if missing - detector.suspected or self._carry.is_pending(admissions):
            return True
        # A suspicion from before the voting may be stale, unless a failed dial confirms it. A voter
        # that the last decision lists as unreachable pings the leader when it returns.
        members = self._epoch.registry.members
        return context.now < start_time + context.timing.close_delay_seconds and not all(
            members[voter].accepts_inbound and detector.has_failed_since(voter, start_time)
            for voter in missing & self._epoch.layout.reachable
        )

    def _list_blocked_proposers(self, unreachable: PeerSet) -> list[int]:
        """Return the proposers that find no quorum, oldest first, if this cell sees one."""
        context, voter_count = self._context, len(self._cell.voters)
        expiries = self._blocked_proposers.items()
        self._blocked_proposers = {peer: time for peer, time in expiries if context.now < time}
        quorum = compute_share(voter_count, context.settings.quorum_percent)
        return list(self._blocked_proposers) if voter_count - len(unreachable) >= quorum else []
