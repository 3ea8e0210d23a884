"""Background work that restores this peer's share of the network's data.

That share is the labels of all final rounds; its fragments of the retained rounds, including those
of holders that are gone; and, after a restart, its cell's logs and fragments of the open round.
While any of it may be missing, the status says so, and the removal of a holder waits. An
outbound-only peer has no share, and no peer has a share of a vote that is proven lost.
"""

from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import CellLogReply, CellLogRequest
from tallynet.protocol.messages.dispersal import FragmentKey
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.maintenance.log_recovery import LogRecovery, build_log_reply
from tallynet.protocol.roles.maintenance.repair_budget import RepairBudget
from tallynet.protocol.roles.maintenance.repair_queue import Assignment, RepairQueue
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.tallying.vote_store import VoteStore

# The smallest transfer requests about this many bytes, or one fragment. A long repair scales it up.
TRANSFER_BYTES = 16_000
MAX_TRANSFER_FRAGMENT_COUNT = 16
# The CPU time to examine one height: to read its fragments, and to build its layout.
EXAMINATION_SECONDS = 0.002
EXAMINATION_SECONDS_PER_PEER = 1e-6


@dataclass
class _Job:
    """The repair of one height."""

    height: int
    assignments: list[Assignment]
    recovery: LogRecovery | None  # for an attempt of the open round, which may have no closed set
    requested: list[FragmentKey] = field(default_factory=list)  # in the current transfer
    lost: set[FragmentKey] = field(default_factory=set)
    is_syncing: bool = False


class Repair:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        freshness: Freshness,
        labels: LabelStore,
        height_states: HeightStates,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._has_share = environment.identity.certificate.is_dialable
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._history = history
        self._freshness = freshness
        self._labels = labels
        self._height_states = height_states
        self._queue = RepairQueue(environment, history, freshness)
        self._job: _Job | None = None
        self._fragment_bytes = TRANSFER_BYTES  # the size of the last one that has arrived
        self._fragment_budget = RepairBudget(environment)
        self._label_budget = RepairBudget(environment)
        self._requested_round: int | None = None  # whose labels are being fetched
        self._label_cursor = 1
        self._failure_seconds = 0.0  # since the last progress of the handover, with a quorum
        self._check_time = self._clock.now

    @property
    def is_taking_over(self) -> bool:
        """Whether this peer still copies from leaving peers, and has not long failed to."""
        has_failed = self._failure_seconds >= self._timing.repair_delay_seconds
        return not has_failed and self._has_handover_work

    @property
    def _has_handover_work(self) -> bool:
        """The proposer cannot see the labels of a leaving peer that is down."""
        is_source_down = (
            self._has_share and self._history.epoch.layout.leaving & self._detector.suspected
        )
        return self._queue.has_handover_work or bool(
            is_source_down and self._labels.find_missing_round()
        )

    def find_missing_round(self) -> int | None:
        """Return the first round of which this peer may lack its share."""
        if not self._has_share:
            return None
        rounds = (self._labels.find_missing_round(), *self._queue.rounds.values())
        return min(filter(None, rounds), default=None)

    def handle_decisions(self, ended_store: VoteStore | None) -> None:
        """`ended_store` is of the height that this peer has just left, if it took part."""
        queue, job = self._queue, self._job
        if queue.handle_decisions(ended_store):
            self._failure_seconds, self._job = 0.0, None
        elif job is not None and (job.recovery is not None or job.height not in queue.rounds):
            self._job = None
        if self._job is None:
            self._fragment_budget.end_transfer()

    def handle_log_request(self, sender: int, request: CellLogRequest) -> None:
        status = self._get_log_status(request.subject_height)
        reply = build_log_reply(self._disk, self._history.height, request, status)
        self._outbox.send_message(sender, reply)

    def handle_log_reply(self, sender: int, reply: CellLogReply) -> None:
        if self._job is not None and self._job.recovery is not None:
            self._job.recovery.handle_reply(sender, reply)

    def check_timeouts(self, has_quorum: bool) -> None:
        if not self._has_share:
            return
        # A partition or a pause must not use up the timeout: the only copies may be leaving.
        seconds, self._check_time = self._clock.now - self._check_time, self._clock.now
        if has_quorum and self._history.epoch.layout.leaving and self._has_handover_work:
            self._failure_seconds += min(max(seconds, 0), self._timing.max_retry_delay_seconds)
        self._backfill_labels()
        self._queue.check_timeouts()
        if not self._queue.rounds:
            self._fragment_budget.reset_scale()
        elif self._fragment_budget.check_pause():
            if self._job is None:
                self._job = self._start_job(next(iter(self._queue.rounds)))
            if self._queue.defer_height(self._job.height, self._job.assignments):
                self._job = None
                self._charge_examination()
            elif not self._job.is_syncing:
                self._advance_job(self._job)

    def _backfill_labels(self) -> None:
        """Fetch the oldest first, so that each round can come as a delta."""
        budget = self._label_budget
        if self._requested_round is not None and budget.is_transfer_overdue:
            self._label_cursor = self._requested_round + 1  # a lost round must not block later ones
            self._requested_round = None
            budget.end_transfer()
        round_number = self._select_label_round()
        if self._requested_round not in (None, round_number):
            self._requested_round = None
            self._disk.request_sync()
            budget.end_transfer()
        if round_number is not None and budget.check_pause():
            self._requested_round = round_number
            self._labels.fetch_labels(round_number, TRANSFER_BYTES)
            budget.continue_transfer()

    def _select_label_round(self) -> int | None:
        """Return the next missing round from the cursor on, or else the first one."""
        if (first_round := self._labels.find_missing_round()) is None:
            return None
        rounds = range(max(first_round, self._label_cursor), self._history.last_final_round + 1)
        self._label_cursor = next(
            (n for n in rounds if not self._labels.has_labels(n)), first_round
        )
        return self._label_cursor

    def _start_job(self, height: int) -> _Job:
        history = self._history
        epoch = history.load_epoch(height)
        job = _Job(height, self._queue.list_assignments(epoch), recovery=None)
        if job.assignments and epoch.round_number > history.last_final_round:
            cell, status = job.assignments[0][0], self._get_log_status(height)
            job.recovery = LogRecovery(
                self._environment, self._detector, self._disk, history.height, height, cell, status
            )
        return job

    def _get_log_status(self, height: int) -> AcceptorStatus:
        if self._has_share and height not in self._queue.rounds:
            return AcceptorStatus.FRESH
        return self._freshness.get_acceptor_status(height)

    def _advance_job(self, job: _Job) -> None:
        budget, missing = self._fragment_budget, self._list_missing_fragments(job)
        if missing == []:
            self._finish_job(job)
        elif missing and job.requested and not set(job.requested).intersection(missing):
            data = self._height_states.get_store(job.height).get_fragment(*job.requested[0])
            budget.adjust_scale(is_full=len(job.requested) >= self._compute_transfer_count())
            self._fragment_bytes = len(data) if data else self._fragment_bytes
            job.requested = []
            self._record_progress(job.height)
            budget.end_transfer()
        elif budget.is_transfer_overdue:
            budget.reset_scale()
            self._queue.postpone_height(job.height)
            self._job = None
            budget.end_transfer()
        else:
            if missing:
                self._request_fragments(job, missing)
            budget.continue_transfer()

    def _list_missing_fragments(self, job: _Job) -> list[FragmentKey] | None:
        """Return None while the votes of an assignment are being fetched."""
        missing: list[FragmentKey] = []
        for cell, fragment_index in job.assignments:
            store = self._height_states.get_store(job.height)
            if job.recovery is None:
                votes = store.fetch_closed_set(cell)
            else:
                votes = job.recovery.fetch_admissions()
            if votes is None and self._is_loss_proven(store, store.get_silent_sources(cell)):
                continue
            if votes is None:
                return None
            keys = {(*vote, fragment_index) for vote in votes.items()} - job.lost
            missing += [key for key in keys if store.get_fragment(*key) is None]
        return missing

    def _request_fragments(self, job: _Job, missing: list[FragmentKey]) -> None:
        if (height_state := self._height_states.get_state(job.height)) is None:
            return
        if not job.requested:
            self._outbox.count_mark(Mark.FRAGMENT_REPAIRED)
            # All fragments of a vote are requested together.
            job.requested = sorted(missing)[: self._compute_transfer_count()]
        store = self._height_states.get_store(job.height)
        # The source of a lost vote stays silent, so this peer asks the holders itself.
        is_loss_likely = job.lost or self._fragment_budget.is_transfer_stalled
        for key in sorted(set(job.requested).intersection(missing)):
            height_state.reconstruction.request_fragment(*key, NO_PEERS)
            if is_loss_likely and store.custody.is_final:
                rebuild = height_state.reconstruction.rebuild_vote(*key[:2])
                if rebuild.vote is None and self._is_loss_proven(store, rebuild.silent_sources):
                    self._outbox.count_mark(Mark.REPAIR_ABANDONED)
                    job.lost.add(key)

    def _compute_transfer_count(self) -> int:
        count = min(MAX_TRANSFER_FRAGMENT_COUNT, TRANSFER_BYTES / self._fragment_bytes)
        return max(1, int(count * self._fragment_budget.scale))

    def _is_loss_proven(self, store: VoteStore, silent_sources: PeerSet | None) -> bool:
        """Return whether a failed search was answered by every source that can still return."""
        if silent_sources is None or not store.custody.is_final:
            return False
        members = self._history.epoch.registry.members
        return not any(peer in members and members.is_dialable[peer] for peer in silent_sources)

    def _finish_job(self, job: _Job) -> None:
        def handle_sync() -> None:
            if self._job is job:
                self._record_progress(job.height)
                self._job = None
                del self._queue.rounds[job.height]
                self._outbox.notify_progress()
                self._clock.schedule_check(self._clock.now)

        job.is_syncing = True
        self._charge_examination()
        if job.assignments:
            self._height_states.get_store(job.height).save_fragments()
            self._disk.call_after_sync(handle_sync)
        else:
            handle_sync()

    def _charge_examination(self) -> None:
        peer_count = len(self._history.epoch.registry.members)
        self._fragment_budget.end_transfer(
            EXAMINATION_SECONDS + EXAMINATION_SECONDS_PER_PEER * peer_count
        )

    def _record_progress(self, height: int) -> None:
        if self._queue.rounds[height] <= self._queue.handover_round:
            self._failure_seconds = 0.0
