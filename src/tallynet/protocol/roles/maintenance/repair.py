"""Background work that restores this peer's share of the network's data.

That share is the labels of all final rounds; the blobs of recorded sums, the fragments of votes
that are in no sum yet, and the vote ids that the chain assigns to it; and, after an outage, its
cell's logs and fragments of the open round. While any of it may be missing from the fsynced disk,
the status says so, and the removal of a server waits. An outbound-only peer has no share. What is
proven lost is reported as lost, and is no longer missing.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.absence import is_absence_proven
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.cell_log import CellLogReply, CellLogRequest
from tallynet.protocol.messages.dispersal import FragmentKey
from tallynet.protocol.messages.history import LabelsRequest
from tallynet.protocol.messages.monitoring import ShareReply, ShareRequest
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.decision import Final
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.maintenance.log_recovery import LogRecovery, build_log_reply
from tallynet.protocol.roles.maintenance.loss_probe import LossProbe
from tallynet.protocol.roles.maintenance.missed_votes import MissedVotes
from tallynet.protocol.roles.maintenance.repair_budget import TRANSFER_BYTES, RepairBudget
from tallynet.protocol.roles.maintenance.repair_labels import LabelRepair
from tallynet.protocol.roles.maintenance.repair_queue import Assignments, RepairQueue
from tallynet.protocol.roles.maintenance.repair_sums import SumRepair
from tallynet.protocol.roles.maintenance.repair_vote_ids import VoteIdRepair
from tallynet.protocol.roles.maintenance.share_confirmations import ShareConfirmations
from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.tallying.vote_store import VoteStore

MAX_TRANSFER_FRAGMENT_COUNT = 16
FRAGMENT_OVERHEAD_BYTES = 40  # of its message, and of its entry in the closed set
# The CPU time to examine one height: to read its fragments, and to build its layout.
EXAMINATION_SECONDS = 0.002
EXAMINATION_SECONDS_PER_PEER = 1e-6
_FIRST_KEY: FragmentKey = (-1, b"", 0)


@dataclass
class _Job:
    """The repair of one height."""

    height: int
    assignments: Assignments
    recovery: LogRecovery | None  # for the current height, which may have no closed set
    requested: list[FragmentKey] = field(default_factory=list)  # in the current transfer
    is_blocked: bool = False  # a search has failed while one of its sources was silent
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
        blobs: BlobService,
        find_unreachable_peers: Callable[[], PeerSet],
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
        self._label_repair = LabelRepair(environment, disk, history, labels)
        self._vote_id_repair = VoteIdRepair(environment, disk, history, height_states)
        self._blobs = blobs
        self._sum_repair = SumRepair(environment, disk, history, blobs)
        self._backfills = (self._label_repair, self._sum_repair, self._vote_id_repair)
        self.confirmations = ShareConfirmations(environment, detector, disk, history)
        self.silent_servers = SilentServers(environment, detector, history, find_unreachable_peers)
        self._queue = RepairQueue(
            environment, disk, history, freshness, self.confirmations, self.silent_servers
        )
        self._missed_votes = MissedVotes(environment, disk, history, height_states)
        self._loss_probe = LossProbe(environment, history, height_states)
        # Whether this process has started with a new disk, and has yet to repair its final rounds.
        self._is_wiped = freshness.get_acceptor_status(history.height) is AcceptorStatus.WIPED
        self._job: _Job | None = None
        self._fragment_bytes = TRANSFER_BYTES  # the size of the last one that has arrived
        self._fragment_budget = RepairBudget(environment)
        # By height: the last fragment of the failed transfer. The next one continues after it.
        self._blocked: dict[int, FragmentKey] = {}
        self._lost: dict[int, set[FragmentKey]] = {}  # by height; empty if only a closed set is
        self._lost_open: dict[int, set[FragmentKey]] = {}  # the same for the open round
        self._lost_bases: dict[int, int] = {}  # by height of `_lost`: the labels that it needs
        self._has_failed = False  # whether the last job was blocked, or has found a loss
        self._retry_time = self._clock.now  # for a blocked height
        self._epoch = history.epoch  # as of the last decisions
        self._handover_height = history.height  # no leaving peer stores this or a later one

    @property
    def is_taking_over(self) -> bool:
        """Whether this peer's fsynced disk may lack a part of its share that a leaving peer has."""
        if not (self._has_share and self._history.epoch.layout.leaving):
            return False
        heights = list(filter(self._queue.is_listed, self._queue.rounds))
        if round_number := self._vote_id_repair.find_missing_round():
            heights.append(self._history.list_heights(round_number).start)
        lacks_votes = any(height < self._handover_height for height in heights)
        backfills = (self._label_repair, self._sum_repair)
        return lacks_votes or any(item.find_missing_round() for item in backfills)

    @property
    def blocked_rounds(self) -> tuple[list[int], list[int]]:
        """The rounds whose labels, and whose listed votes, only a silent peer may still have."""
        heights = filter(self._queue.is_listed, self._blocked.keys() & self._queue.rounds.keys())
        retained = sorted({self._queue.rounds[height] for height in heights})
        others = self._vote_id_repair.list_blocked_rounds() + self._sum_repair.list_blocked_rounds()
        return self._label_repair.list_blocked_rounds(), sorted({*others, *retained})

    @property
    def lost_rounds(self) -> tuple[list[int], list[int]]:
        """The rounds whose labels, and the retained ones whose tallies, no server can supply."""
        history, label_rounds = self._history, self._label_repair.list_lost_rounds()
        if not self._has_share:
            label_rounds = self._labels.list_reported_losses()
        heights = {*self._lost, *self._height_states.list_reported_losses()}
        rounds = {history.get_decision(height).round_number for height in heights}
        retained = range(history.first_retained_round, history.last_final_round + 1)
        rounds.update(  # their votes are coded against the lost labels
            number
            for number in (lost_round + 1 for lost_round in label_rounds)
            if not (
                history.find_reset_height(number, history.height) or history.find_final_sum(number)
            )
        )
        rounds.update(self._sum_repair.list_lost_rounds(), self._blobs.list_lost_rounds())
        return label_rounds, sorted(number for number in rounds if number in retained)

    def is_tally_lost(self, height: int) -> bool:
        """Return whether this server has proven the loss of a vote or closed set of `height`."""
        return height in self._lost

    def find_missing_round(self) -> int | None:
        """Return the first round of which this peer may lack its share."""
        if not self._has_share:
            return None
        rounds = [backfill.find_missing_round() for backfill in self._backfills]
        rounds.append(self._missed_votes.find_missing_round())
        return min(filter(None, [*rounds, *self._queue.rounds.values()]), default=None)

    def handle_decisions(self, ended_store: VoteStore | None) -> None:
        """`ended_store` is of the height that this peer has just left, if it took part."""
        history, queue = self._history, self._queue
        previous, epoch = self._epoch, history.epoch
        self._epoch = epoch
        queue.handle_decisions(ended_store)
        self.confirmations.handle_decisions()
        self._await_lacking_holders(previous)
        self.silent_servers.handle_decisions()
        self._vote_id_repair.handle_decisions()
        self._sum_repair.handle_decisions()
        self._lost = {height: keys for height, keys in self._lost.items() if self._is_kept(height)}
        self._lost_open = {}
        self._blocked = {h: key for h, key in self._blocked.items() if h in queue.rounds}
        # A leaving peer is a holder if no other server is reachable. A skipped height may have had
        # such holders, or no leaving peers.
        known_leaving = previous.layout.leaving - previous.layout.repairers
        if epoch.height > previous.height + 1:
            known_leaving = NO_PEERS
        if epoch.layout.leaving - known_leaving:  # it may have found what this peer holds as lost
            self._handover_height = history.height
            for backfill in self._backfills:
                backfill.restart_searches(includes_lost=True)
            self._repeat_lost_heights()
        if self._lost and epoch.layout.repairers - previous.layout.repairers:
            self._repeat_lost_heights()
        if len(epoch.registry.removed) > len(previous.registry.removed):  # its silence has ended
            for backfill in self._backfills:
                backfill.restart_searches(includes_lost=False)
            for height in self._blocked:  # a source that lacked the data may have copied it since
                self._height_states.unload_height(height)
            self._blocked = {}
        if self._job is not None and (self._job.recovery or not self._is_kept(self._job.height)):
            self._end_job()

    def has_open_fragments(self) -> bool:
        """Return whether this holder has its fragment of each vote in the open attempt's log."""
        return self._missed_votes.find_missing_round() is None

    def repair_open_attempt(self) -> None:
        """Copy the cell's log and this holder's fragments, as after a restart."""
        self._queue.add_open_height()

    def handle_labels_request(self, sender: int, request: LabelsRequest) -> None:
        is_lost = self._label_repair.is_lost(request.round_number)
        if is_lost and not self._history.epoch.is_server(sender):  # as for this peer's client
            self._labels.fetch_labels(request.round_number)
        self._labels.handle_request(sender, request, is_lost)

    def handle_share_request(self, sender: int, request: ShareRequest) -> None:
        self._outbox.send_message(sender, self._build_share_reply())

    def handle_log_request(self, sender: int, request: CellLogRequest) -> None:
        self._repeat_lost_heights()  # only a new process asks, and its disk may be a backup
        status = self._get_log_status(request.subject_height)
        reply = build_log_reply(self._disk, self._history.height, request, status)
        self._outbox.send_message(sender, reply)

    def handle_log_reply(self, sender: int, reply: CellLogReply) -> None:
        if self._job is not None and self._job.recovery is not None:
            self._job.recovery.handle_reply(sender, reply)

    def check_timeouts(self) -> None:
        if not self._has_share:
            return
        for backfill in self._backfills:
            backfill.check_timeouts()
        self._check_lost_bases()
        self._probe_lost_heights()
        if self._missed_votes.check_votes():
            self._queue.add_open_height()
        self._queue.examine_heights()
        self.confirmations.check_timeouts()
        self.silent_servers.check_timeouts()
        if self._is_wiped:
            self._is_wiped = self._find_last_stored_round() < self._history.last_final_round
        if self._is_wiped:
            self.confirmations.announce_share(self._build_share_reply)
        if self._job is not None and not self._is_assigned(self._job):
            self._end_job()
        if not self._queue.rounds:
            self._fragment_budget.reset_scale()
        elif self._fragment_budget.check_pause():
            if self._job is None and (height := self._select_height()) is not None:
                self._job = self._start_job(height)
            if self._job is not None and not self._job.is_syncing:
                self._advance_job(self._job)

    def _is_kept(self, height: int) -> bool:
        """Return whether the ledger of a retained round lists the votes of the decided `height`."""
        history = self._history
        number = history.get_decision(height).round_number
        is_retained = number >= history.first_retained_round
        return is_retained and height in history.list_batch_heights(number)

    def _await_lacking_holders(self, ended: Epoch) -> None:
        """A `Final` can list a holder that has missed votes. The next commit deletes the log."""
        decision = self._history.get_decision(ended.height)
        if self._has_share and isinstance(decision.outcome, Final):
            entries = read_acceptor_state(self._disk, ended.height, CELL_LOG).log.entries
            holders = CellState(entries).lacking_holders & decision.reachable
            self.confirmations.add_lacking_servers(holders, ended.round_number)

    def _find_last_stored_round(self) -> int:
        return (self.find_missing_round() or self._history.last_final_round + 1) - 1

    def _build_share_reply(self) -> ShareReply:
        return self.confirmations.build_reply(self._find_last_stored_round(), self._is_wiped)

    def _repeat_lost_heights(self) -> None:
        """Search again: a server may have gained data since it answered that it had none."""
        for height in self._lost:
            self._queue.repeat_height(height)
            self._height_states.unload_height(height)
            self._clock.schedule_check(self._clock.now)
        if self._job is not None and self._job.height in self._lost:
            self._end_job()
        self._lost = {}

    def _check_lost_bases(self) -> None:
        """Repair a height again once the labels that it needs have returned."""
        for height, base_round in list(self._lost_bases.items()):
            if height not in self._lost or self._labels.has_labels(base_round):
                del self._lost_bases[height]
                if self._lost.pop(height, None) is not None:
                    self._queue.repeat_height(height)

    def _probe_lost_heights(self) -> None:
        """Repair a height again once outbound-only voters have supplied what was lost."""
        excluded = self._lost_bases.keys() | self._queue.rounds.keys()
        self._loss_probe.retain_heights(self._lost)
        lost = {height: keys for height, keys in self._lost.items() if height not in excluded}
        if (height := self._loss_probe.find_recovered_height(lost)) is not None:
            del self._lost[height]
            self._queue.repeat_height(height)

    def _select_height(self) -> int | None:
        """Return the first examined height. A blocked one waits for all others, and for a pause."""
        heights = [height for height in self._queue.rounds if height in self._queue.assignments]
        if (height := next((h for h in heights if h not in self._blocked), None)) is not None:
            return height
        return heights[0] if heights and self._clock.check_deadline(self._retry_time) else None

    def _is_assigned(self, job: _Job) -> bool:
        return self._queue.assignments.get(job.height) == job.assignments

    def _start_job(self, height: int) -> _Job:
        history = self._history
        job = _Job(height, self._queue.assignments[height], recovery=None)
        if not self._queue.is_listed(height):
            ((cell_index, _),) = job.assignments
            cell = history.load_epoch(height).layout.cells[cell_index]
            status = self._get_log_status(height)
            job.recovery = LogRecovery(
                self._environment, self._detector, self._disk, height, cell, status
            )
        return job

    def _end_job(self) -> None:
        self._job = None
        self._fragment_budget.end_transfer()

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
            budget.end_transfer(max_bytes=self._estimate_transfer_bytes(job))
            job.requested, job.is_blocked, self._has_failed = [], False, False
        elif job.is_blocked or budget.is_transfer_overdue:
            self._blocked[job.height] = job.requested[-1] if job.requested else _FIRST_KEY
            self._has_failed = True
            self._retry_time = self._clock.now + self._timing.repair_interval_seconds
            self._queue.postpone_height(job.height)
            budget.reset_scale()
            self._end_job()
        else:
            if missing:
                self._request_fragments(job, missing)
            budget.continue_transfer()

    def _list_missing_fragments(self, job: _Job) -> list[FragmentKey] | None:
        """Return None while the votes of an assignment are being fetched."""
        missing: list[FragmentKey] = []
        store = self._height_states.get_store(job.height)
        for cell_index, fragment_index in sorted(job.assignments):
            cell = store.epoch.layout.cells[cell_index]
            if job.recovery is None:
                votes = store.fetch_closed_set(cell)
            else:
                votes = job.recovery.fetch_admissions()
            is_search = votes is None and job.recovery is None
            if is_search and self._check_loss(job, store.get_silent_sources(cell)):
                self._loss_probe.add_lost_cell(job.height, cell_index)
                continue
            if votes is None:
                return None
            keys = {(*vote, fragment_index) for vote in votes.items()}
            keys -= self._get_losses(job).get(job.height, set())
            missing += [key for key in keys if not store.has_fragment(*key)]
        return missing

    def _request_fragments(self, job: _Job, missing: list[FragmentKey]) -> None:
        if (height_state := self._height_states.get_state(job.height)) is None:
            self._check_base_labels(job, missing)
            return
        if not job.requested:
            self._outbox.count_mark(Mark.FRAGMENT_REPAIRED)
            # All fragments of a vote are requested together.
            last_key = self._blocked.get(job.height, _FIRST_KEY)
            missing.sort(key=lambda key: (key <= last_key, key))
            job.requested = missing[: self._compute_transfer_count()]
        # The source of a lost vote stays silent, so this peer asks the holders itself.
        is_loss_likely = self._has_failed or job.height in self._get_losses(job)
        is_loss_likely |= self._fragment_budget.is_transfer_stalled
        for key in sorted(set(job.requested).intersection(missing)):
            height_state.reconstruction.request_fragment(*key, NO_PEERS)
            if is_loss_likely:
                rebuild = height_state.reconstruction.rebuild_vote(*key[:2])
                if rebuild.vote is None and self._check_loss(job, rebuild.silent_sources):
                    self._outbox.count_mark(Mark.REPAIR_ABANDONED)
                    self._get_losses(job)[job.height].add(key)
                elif job.is_blocked and rebuild.vote is None:  # its answers would grow stale
                    height_state.reconstruction.discard_rebuild(rebuild)
                # A rebuild fetches a whole vote, so until a loss is proven, one at a time suffices.
                is_loss_likely = job.height in self._get_losses(job)

    def _check_base_labels(self, job: _Job, missing: list[FragmentKey]) -> None:
        """Votes are coded against the previous labels, so they are blocked or lost with those."""
        base_round = self._queue.rounds[job.height] - 1
        if job.recovery is not None:  # the codec was reset since, which has given up these votes
            self._lost_open.setdefault(job.height, set()).update(missing)
        elif base_round in self._label_repair.list_lost_rounds():
            self._lost.setdefault(job.height, set()).update(missing)
            self._lost_bases[job.height] = base_round
        else:
            job.is_blocked = base_round in self._label_repair.list_blocked_rounds()

    def _get_losses(self, job: _Job) -> dict[int, set[FragmentKey]]:
        """A loss in the open round is not reported: a later attempt can have that vote."""
        return self._lost if job.recovery is None else self._lost_open

    def _compute_transfer_count(self) -> int:
        count = min(MAX_TRANSFER_FRAGMENT_COUNT, TRANSFER_BYTES / self._fragment_bytes)
        return max(1, int(count * self._fragment_budget.scale))

    def _estimate_transfer_bytes(self, job: _Job) -> float:
        """Assume a rebuild of each vote, with a spare fragment. A failed search has no bound."""
        store = self._height_states.get_store(job.height)
        sizes = [len(store.get_fragment(*key) or b"") or math.inf for key in job.requested]
        byte_count = sum(sizes) + FRAGMENT_OVERHEAD_BYTES * len(sizes)
        return byte_count * (store.epoch.layout.slice_count + 1) if sizes else math.inf

    def _check_loss(self, job: _Job, silent_sources: PeerSet | None) -> bool:
        """Record a failed search. Return whether every server that can return has answered it."""
        if silent_sources is None:
            return False
        servers = self._history.epoch.layout.placement.servers
        if is_lost := is_absence_proven(silent_sources, servers):
            self._get_losses(job).setdefault(job.height, set())
        else:
            job.is_blocked = True
        return is_lost

    def _finish_job(self, job: _Job) -> None:
        def handle_sync() -> None:
            if self._job is job:
                self._job = None
                if self._is_assigned(job):
                    self._queue.record_stored(job.height, job.assignments)
                    self._missed_votes.exclude_lost(job.height, self._lost_open.get(job.height, ()))
                self._blocked.pop(job.height, None)
                self._outbox.notify_progress()
                self._clock.schedule_check(self._clock.now)

        job.is_syncing = True
        self._has_failed = job.height in self._lost
        peer_count = len(self._history.epoch.registry.members)
        self._fragment_budget.end_transfer(
            EXAMINATION_SECONDS + EXAMINATION_SECONDS_PER_PEER * peer_count,
            self._estimate_transfer_bytes(job),
        )
        self._height_states.get_store(job.height).save_fragments()
        self._disk.call_after_sync(handle_sync)
