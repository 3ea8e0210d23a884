"""The proposer's view of the cells: when to close them, and when an attempt cannot finish."""

import enum
import math
from collections.abc import Callable

from msgspec.structs import replace

from tallynet.consensus.messages import NO_BALLOT
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.reports import (
    CellReport,
    CloseRequest,
    ClosingStage,
)
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint, Final
from tallynet.protocol.records.progress import (
    Progress,
    describe_missing_quorum,
    describe_untrusted_quorum,
    needs_always_on_votes,
)
from tallynet.protocol.records.uplinks import Uplinks
from tallynet.protocol.roles.proposer.blocked_leaders import BlockedLeaders
from tallynet.protocol.roles.proposer.loss_reports import LossKind, LossReports
from tallynet.protocol.roles.proposer.participation_target import ParticipationTarget
from tallynet.protocol.roles.proposer.quorum_estimator import QuorumEstimator
from tallynet.protocol.roles.proposer.running_phones import RunningPhoneReports
from tallynet.protocol.roles.proposer.tally_timeout import describe_tally_timeout
from tallynet.protocol.services.routing.cell_reports import merge_reports
from tallynet.protocol.services.routing.router import Router
from tallynet.protocol.services.tallying.height_states import HeightState
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.tally.labels import encode_labels
from tallynet.tally.vector import compute_vector_digest


class Phase(enum.IntEnum):
    """A height only moves forward, and may skip phases. A checkpoint freezes the phase."""

    IDLE = 0
    VOTING = 1
    AWAITING_TARGET = 2  # the quorum has voted
    AWAITING_STRAGGLERS = 3  # some cell still expects a vote
    DRAINING = 4
    FORCED = 5
    TALLYING = 6  # every cell has closed


_STAGES = {
    Phase.DRAINING: ClosingStage.DRAINING,
    Phase.FORCED: ClosingStage.FORCED,
    Phase.TALLYING: ClosingStage.DRAINING,
}


class Supervisor:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        height_state: HeightState,
        router: Router,
        tally_timeout_seconds: float,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._epoch = height_state.epoch
        self._cells = height_state.epoch.layout.cells
        registry = height_state.epoch.registry
        self._quorum = registry.compute_decision_quorum(self._settings)
        self._vote_quorum = registry.compute_quorum(self._settings)
        self._target = ParticipationTarget(environment, disk, self._epoch)
        self._estimator = QuorumEstimator(len(registry.members), self._vote_quorum)
        self._needs_intermittent_peers = len(registry.acceptors) < self._vote_quorum
        self._height_state = height_state
        self._router = router
        self._tally_timeout_seconds = tally_timeout_seconds
        self._incumbents = environment.incumbents
        self._detector = detector
        self._request = PendingRequest(detector)
        self._report = CellReport(self._epoch.height)  # all that have arrived, merged
        self._phase = Phase.IDLE
        self._checkpoint_time = math.inf  # since when the cells are closing for one
        self._adoption_deadline = -math.inf  # for the decision of the proposer that has closed them
        self._early_close_time = math.inf  # since when a cell is closed without enough votes
        self._start_times = dict.fromkeys(Phase, math.inf)
        self._shared = NO_PEERS  # the suspicions that the tasks were last given
        self._progress: Progress | None = None  # as last sent to the cells
        self.running_phones = RunningPhoneReports(self._clock, self._epoch)
        self.losses = LossReports(environment, self._epoch)
        self.blocked_leaders = BlockedLeaders(environment, detector, self._epoch)
        self._progress_time = self._sharing_time = -math.inf
        self._poll_time = math.inf  # since when polls find a quorum that the reports deny
        self._quorum_reason = ""  # why the last poll had no quorum, although enough peers answered
        self._untrusted_peers = NO_PEERS  # the responders of that poll

    @property
    def admitted(self) -> PeerSet:
        """The listed voters, removed ones included, and those that the cells have admitted."""
        return self._epoch.ledger.voters | self._report.admitted

    @property
    def vote_count(self) -> int:
        """A removed voter counts for no quorum and no target."""
        return len(self.admitted & self._epoch.registry.indices)

    @property
    def unreachable(self) -> PeerSet:
        return self._report.unreachable

    @property
    def uplinks(self) -> Uplinks:
        return self._report.uplinks

    @property
    def blocked_cells(self) -> PeerSet:
        return self._report.blocked_cells & self._find_open_cells()

    @property
    def is_voting(self) -> bool:
        return self._phase >= Phase.VOTING

    @property
    def has_enough_votes(self) -> bool:
        """Whether the round closes within the straggler timeout."""
        return self._phase >= Phase.AWAITING_STRAGGLERS

    @property
    def is_closing(self) -> bool:
        return self._phase >= Phase.DRAINING

    @property
    def is_checkpointing(self) -> bool:
        return self._checkpoint_time < math.inf

    @property
    def closing_time(self) -> float:
        """Since when the cells are closing for the tally."""
        return self._start_times[Phase.DRAINING]

    @property
    def is_closed(self) -> bool:
        """Whether every cell that can commit has closed."""
        return not self._find_open_cells() - self.blocked_cells

    @property
    def has_tally(self) -> bool:
        return self._get_tally() is not None

    @property
    def awaits_storage(self) -> bool:
        """Whether the closed round has long been waiting for servers to store or supply a sum."""
        deadline = self._start_times[Phase.TALLYING] + self._timing.abort_timeout_seconds
        return self._clock.now > deadline and bool(
            self.losses.list_proven_losses(LossKind.SUM)
            or (self._epoch.ledger.has_recovered_batch and self._is_tally_waiting())
        )

    @property
    def delays_votes(self) -> bool:
        """Whether a checkpoint has just begun, so that votes wait for its decision."""
        return (
            self._checkpoint_time
            <= self._clock.now
            < self._checkpoint_time + self._timing.retry_delay_seconds
        )

    @property
    def quorum_time(self) -> float | None:
        return self._target.quorum_time

    @property
    def quorum_age_seconds(self) -> float:
        seconds = self._clock.now - self._start_times[Phase.AWAITING_TARGET]
        if (time := self._epoch.earlier_quorum_time) is not None:
            seconds = max(seconds, self._clock.read_unix_time() - time)
        return max(seconds, self._target.quorum_age_seconds)

    @property
    def reachable(self) -> PeerSet:
        return self._epoch.registry.acceptors - self.unreachable

    @property
    def is_quorum_reachable(self) -> bool:
        return len(self.reachable) >= self._quorum

    @property
    def needs_poll(self) -> bool:
        """Whether the tally has long been held up by reports of a minority, which may be wrong."""
        deadline = self._start_times[Phase.TALLYING] + self._timing.failover_timeout_seconds
        return self._clock.now > deadline and not self._is_quorum_stable

    @property
    def returned_count(self) -> int:
        return len(self._report.returned)

    @property
    def _is_quorum_stable(self) -> bool:
        """Whether a quorum is reachable without the peers that have just returned."""
        return len(self.reachable) - self.returned_count >= self._quorum

    def record_poll(self, has_quorum: bool) -> None:
        self._quorum_reason = ""
        is_refuted = has_quorum and self.needs_poll
        self._poll_time = min(self._poll_time, self._clock.now) if is_refuted else math.inf

    def describe_responders(self, responders: Responders, has_conflict: bool) -> None:
        """Explain in the progress why `responders` are no quorum, if their number does not."""
        if len(responders.members) >= self._quorum and (
            has_conflict or responders.restarted or responders.wiped
        ):
            self._quorum_reason = describe_untrusted_quorum(responders, has_conflict)
            self._untrusted_peers = responders.members

    def explain_quorum(self, find_unreachable_peers: Callable[[], PeerSet]) -> str:
        """Return why the last poll had no quorum, or "" if another acceptor is reachable now.

        An idle proposer does not poll again when a peer returns without a restart.
        """
        if not self._quorum_reason:
            return ""
        reachable = self._epoch.registry.acceptors - find_unreachable_peers()
        return "" if reachable - self._untrusted_peers else self._quorum_reason

    def handle_report(self, report: CellReport) -> None:
        self._report = merge_reports(self._epoch.layout, self._report, report)
        self.blocked_leaders.add_report(report)
        self.store_quorum_time(report.quorum_time)
        if report.is_voting or report.closed_set_checksums:
            self._enter_phase(Phase.VOTING)
        if report.is_checkpoint and not self.is_checkpointing:
            # Another proposer may be about to abort, for a cause that this one cannot observe.
            self._adoption_deadline = self._clock.now + self._timing.abort_timeout_seconds
            self._adopt_checkpoint()
        if not self._find_open_cells() and self._phase < Phase.TALLYING:
            self._handle_last_close()

    def begin_checkpoint(self) -> None:
        """Close all cells, without ending the round. An abort keeps those that close."""
        self._enter_phase(Phase.VOTING)
        self._checkpoint_time = min(self._checkpoint_time, self._clock.now)
        self._clock.schedule_check(self._clock.now)

    def build_batch(self) -> Batch:
        """Return the closed cells' checksums, with the voters that any cell has admitted."""
        checksums = dict(sorted(self._report.closed_set_checksums.items()))
        return Batch(self._epoch.height, self._report.admitted, checksums)

    def store_quorum_time(self, time: float | None) -> None:
        """Note what a proposer has announced, since this peer may succeed it or inform the next."""
        self._target.store_quorum_time(time)

    def handle_unreachable_cells(self, cells: PeerSet) -> None:
        """Take `cells` as blocked until their next report."""
        report, voters = self._report, Subset.from_cells(self._epoch.layout, cells).build_set()
        self._report = replace(
            report,
            unreachable=report.unreachable | (voters & self._epoch.registry.acceptors),
            blocked_cells=report.blocked_cells | cells,
        )

    def check_timeouts(self) -> None:
        if not self.is_voting:
            return
        if self._needs_intermittent_peers:
            self._estimator.record_vote_count(self.vote_count, self._clock.read_unix_time())
        self._check_closing()
        self._check_early_close()
        self._send_close_requests()
        self._demand_tally()

    def build_checkpoint(self, returned_servers: PeerSet) -> Checkpoint | None:
        """Return the outcome, once all cells have closed for it."""
        if not self.is_checkpointing or self._find_open_cells():
            return None
        if not self._clock.check_deadline(self._adoption_deadline):
            return None
        start_time = self._start_times[Phase.AWAITING_STRAGGLERS]
        seconds = self._epoch.earlier_straggler_seconds + max(0.0, self._clock.now - start_time)
        return Checkpoint(
            self.build_batch(),
            returned_servers=returned_servers,
            straggler_age_ms=round(1000 * seconds),
        )

    def build_final(self) -> tuple[Final, bytes] | None:
        """Return the outcome and the encoded labels, once they cover exactly the closed sets."""
        if (output := self._get_tally()) is None or output.labels is None:
            return None
        checksums = self._report.closed_set_checksums
        closed_set_checksums = tuple(checksums[index] for index in sorted(checksums))
        final = Final(
            self.admitted,
            compute_vector_digest(output.labels.vector),
            output.digest,
            closed_set_checksums,
            output.labels.compute_exponents_digest(),
        )
        return final, encode_labels(output.labels, self._height_state.codec)

    def _get_tally(self) -> Output | None:
        output = self._height_state.runner.get_output(self._epoch.graph.root)
        if output is None or self._phase is not Phase.TALLYING:
            return None
        expected = (
            len(self.admitted),
            combine_checksums(self._report.closed_set_checksums.values()),
        )
        return output if (output.voter_count, output.closed_set_checksum) == expected else None

    def find_abort_cause(self) -> Abort | None:
        """Return why the attempt cannot finish with the peers that are reachable now."""
        if blocked_cells := self.blocked_cells:
            reason = f"cell {min(blocked_cells)} has too few reachable holders to commit"
            return Abort(reason, AbortCause.BLOCKED_CELL)
        if voters := self._find_required_blocked_voters():
            reason = f"voters that the quorum needs and that reach too few holders: {len(voters)}"
            return Abort(reason, AbortCause.BLOCKED_CELL)
        if losses := self.losses.list_proven_losses(LossKind.VOTES):
            return Abort(losses[-1].describe_votes(), AbortCause.LOST_VOTES)
        if sum_losses := self.losses.list_proven_losses(LossKind.SUM):
            reason = "too few keepers of the round's stored sum are reachable"
            can_drop = self._can_drop_sum(sum_losses[-1].silent_sources)
            return Abort(reason, AbortCause.LOST_SUM, drops_sum=True) if can_drop else None
        if self._is_tally_waiting():
            return None  # only a recovery, or the storage of its votes, delays the `Final`
        if self._clock.now > self._start_times[Phase.TALLYING] + self._tally_timeout_seconds:
            reason = describe_tally_timeout(self._tally_timeout_seconds)
            return Abort(reason, AbortCause.TALLY_TIMEOUT)
        return None

    def _can_drop_sum(self, silent_keepers: PeerSet) -> bool:
        """The votes of sleeping phones are given up only for a proven loss, or for a `Final`."""
        registry = self._epoch.registry
        is_proven = not silent_keepers & registry.indices
        has_quorum = not registry.find_shortfall(self.reachable - silent_keepers, self._settings)
        return self._epoch.ledger.sum is not None and (
            is_proven or (has_quorum and self.is_closing)
        )

    def _is_tally_waiting(self) -> bool:
        is_waiting = bool(self._epoch.ledger.released) and self._phase is Phase.TALLYING
        return is_waiting and self._get_tally() is not None

    def _find_required_blocked_voters(self) -> PeerSet:
        """Another leader of their cell can commit, but they do not reach that one."""
        voters = self.blocked_leaders.find_blocked_voters() - self.admitted
        if not (voters and self._find_shortfall()):
            return NO_PEERS
        shortfall = self._epoch.registry.find_shortfall(self.admitted | voters, self._settings)
        return NO_PEERS if shortfall else voters

    def _enter_phase(self, phase: Phase) -> None:
        while self._phase < phase:
            self._phase = Phase(self._phase + 1)
            self._start_times[self._phase] = self._clock.now

    def _find_open_cells(self) -> PeerSet:
        return self._router.all_cells - PeerSet.from_indices(self._report.closed_set_checksums)

    def _demand_tally(self) -> None:
        """Have the missing outputs requested, and recomputed if their owners are gone.

        A side of a partition that cannot decide recomputes nothing: after the heal, the owners
        still have their outputs. See journal/decisions/failure-detection.md.
        """
        now, unreachable = self._clock.now, self.unreachable - self.losses.refuted
        runner, root = self._height_state.runner, self._epoch.graph.root
        if self._phase is Phase.TALLYING and runner.get_output(root) and not self._get_tally():
            runner.end_speculation()
        # If a peer of the layout is gone, some output will probably never be pushed. One that has
        # just fallen silent is found only by the requests. No executor knows of an election.
        delay = min(self._detector.hedge_timeout_seconds, self._timing.pull_delay_seconds)
        is_elected = self._incumbents.get_ballot(self._epoch.height, None) != NO_BALLOT
        if is_elected or unreachable & self._epoch.layout.reachable:
            delay = 0
        if not self._clock.check_deadline(self._start_times[Phase.TALLYING] + delay):
            return
        # Each change is passed on to all unfinished tasks, so changes are collected first.
        interval = (
            self._timing.poll_interval_seconds
            if unreachable - self._shared
            else self._timing.ping_timeout_seconds
        )
        if now >= self._sharing_time + interval:
            self._shared, self._sharing_time = unreachable, now
        is_settled = (
            self._is_quorum_stable or now >= self._poll_time + self._timing.max_retry_delay_seconds
        )
        suspicions = self._shared if is_settled else NO_PEERS
        runner.demand_task(root, suspicions, is_settled)

    def _handle_last_close(self) -> None:
        """Cells that have closed for a checkpoint may have turned voters away."""
        if self._epoch.registry.indices <= self.admitted:
            self._checkpoint_time = math.inf
        if not self.is_checkpointing and self._check_votes():
            self._enter_phase(Phase.TALLYING)
        else:
            self._adopt_checkpoint()

    def _check_early_close(self) -> None:
        """Finish a checkpoint that its proposer and its cells' leaders have all forgotten.

        After a takeover, the reports can lack votes for a while, so this waits.
        """
        if self.has_enough_votes or not self._report.closed_set_checksums:
            return
        cells = PeerSet.from_indices(self._report.closed_set_checksums)
        if Subset.from_cells(self._epoch.layout, cells).build_set() <= self.admitted:
            return
        self._early_close_time = min(self._early_close_time, self._clock.now)
        if self._clock.check_deadline(self._early_close_time + self._timing.abort_timeout_seconds):
            self._adopt_checkpoint()

    def _adopt_checkpoint(self) -> None:
        if not self.is_checkpointing and self._phase < Phase.TALLYING:
            self._outbox.count_mark(Mark.CHECKPOINT_ADOPTED)
            self.begin_checkpoint()

    def _check_votes(self) -> bool:
        """Return whether the round has its quorum, and its target is met or has timed out."""
        if self._find_shortfall():
            return False
        self._enter_phase(Phase.AWAITING_TARGET)
        return self.has_enough_votes or self._target.check_target(self.vote_count)

    def _check_closing(self) -> None:
        if self._phase >= Phase.FORCED or self.is_checkpointing or not self._check_votes():
            return
        report = self._report
        is_waiting = report.waiting_cells or report.cells != self._router.all_cells
        is_waiting = is_waiting or self.running_phones.find_missing_phones(self.admitted)
        self._enter_phase(Phase.AWAITING_STRAGGLERS if is_waiting else Phase.DRAINING)
        start_time = self._start_times[Phase.AWAITING_STRAGGLERS]
        start_time -= self._epoch.earlier_straggler_seconds
        # During an overload, a voter notices a broken connection that much later.
        start_time += self._detector.delays.compute_detection_delay()
        if self._clock.check_deadline(start_time + self._settings.straggler_timeout_seconds):
            self._outbox.count_mark(Mark.STRAGGLER_TIMEOUT_EXPIRED)
            self._enter_phase(Phase.FORCED)

    def _find_shortfall(self) -> str | None:
        return self._epoch.registry.find_shortfall(self.admitted, self._settings)

    def _send_close_requests(self) -> None:
        """Wake the cells' leaders, ask them to close, and tell them why the round is delayed."""
        voting_time = self._start_times[Phase.VOTING]
        is_delayed = self._clock.now >= voting_time + self._timing.transfer_timeout_seconds
        progress = self._describe_progress()
        has_progress_changed = (
            is_delayed
            and progress != self._progress
            and self._clock.now >= self._progress_time + self._timing.retry_delay_seconds
        )
        if has_progress_changed:
            self._progress, self._progress_time = progress, self._clock.now
        router, stage = self._router, _STAGES.get(self._phase, ClosingStage.OPEN)
        if self.is_checkpointing:
            stage = ClosingStage.CHECKPOINT
        level, cells = router.top_level - 1, NO_PEERS
        if is_delayed or stage is not ClosingStage.OPEN:
            cells = router.all_cells if is_delayed else self._find_open_cells()
        for group, _ in router.split_cells(level, router.all_cells):
            if (recipient := router.select_server(level, group)) is None:
                self.handle_unreachable_cells(group)
            elif group & cells and (
                self._request.is_due(recipient, (group, stage)) or has_progress_changed
            ):
                request = CloseRequest(self._epoch.height, level, group & cells, stage, progress)
                self._outbox.send_message(recipient, request)
                if self._phase is Phase.DRAINING:
                    self._outbox.send_trailer(recipient)
                # The cell's voters may follow a backup, if they do not reach the first candidate.
                router.send_to_reporters(request, excluded_peer=recipient)

    def _count_reachable_peers(self) -> int:
        """A leader with partial links must not hide the peers that another one of its cell sees."""
        peers, reports = self.reachable, self._router.list_top_reports()
        has_overlap = sum(len(report.cells) for report in reports) > len(self._cells)
        for report in reports if has_overlap or not self.is_quorum_reachable else ():
            voters = Subset.from_cells(self._epoch.layout, report.cells).build_set()
            peers |= (voters & self._epoch.registry.acceptors) - report.unreachable
        return len(peers)

    def _describe_progress(self) -> Progress:
        reachable_count = self._count_reachable_peers()
        if reachable_count < self._quorum:
            reason = describe_missing_quorum(reachable_count, self._epoch.registry, self._settings)
        elif self._quorum_reason:
            reason = self._quorum_reason
        elif abort := self.find_abort_cause():
            reason = abort.reason
        elif self.awaits_storage:
            reason = (
                "the round's votes are waiting for a majority of the servers, which must store "
                "their sum or supply it. Start the unreachable servers, or remove them"
            )
        elif self._phase is Phase.TALLYING:
            reason = "the votes are being tallied and the result decided"
        elif self.is_checkpointing:
            reason = f"cells that are closing for a checkpoint: {len(self._find_open_cells())}"
        elif self.is_closing:
            reason = f"cells that are still closing: {len(self._find_open_cells())}"
        elif self._phase is Phase.AWAITING_TARGET:
            reason = self._target.describe_shortfall(self.vote_count)
        elif shortfall := self._find_shortfall():
            reason = shortfall
        elif missing := self.reachable - self.admitted - self._epoch.registry.non_voting:
            reason = f"reachable peers without a vote: {len(missing)}"
        elif missing := self.running_phones.find_missing_phones(self.admitted):
            reason = f"running phones without a vote: {len(missing)}"
        else:
            reason = f"cells that still expect a vote: {len(self._report.waiting_cells)}"
        times = self._estimator.estimated_time, self._target.quorum_time
        return Progress(
            self.vote_count,
            self._vote_quorum,
            reachable_count,
            reason,
            *times,
            not self.has_enough_votes
            and needs_always_on_votes(self.admitted, self._epoch.registry, self._settings),
        )
