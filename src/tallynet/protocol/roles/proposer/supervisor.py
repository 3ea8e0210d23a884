"""The proposer's view of the cells: when to close them, and when an attempt cannot finish."""

import enum
import math

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.reports import (
    CellReport,
)
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint, Final
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.records.uplinks import Uplinks
from tallynet.protocol.records.vote_counter import VoteCounter
from tallynet.protocol.roles.proposer.blocked_leaders import BlockedLeaders
from tallynet.protocol.roles.proposer.loss_reports import LossKind, LossReports
from tallynet.protocol.roles.proposer.participation_target import ParticipationTarget
from tallynet.protocol.roles.proposer.running_phones import RunningPhoneReports
from tallynet.protocol.roles.proposer.straggler_timer import StragglerTimer
from tallynet.protocol.roles.proposer.tally_timeout import (
    MAX_EXTENSION_COUNT,
    describe_tally_timeout,
)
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


class Supervisor:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        height_state: HeightState,
        router: Router,
        tally_timeout_seconds: float,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = height_state.epoch.settings
        self._timing = environment.identity.timing
        self._epoch = height_state.epoch
        registry = height_state.epoch.registry
        self._quorum = registry.compute_decision_quorum(self._settings)
        self.target = ParticipationTarget(environment, disk, self._epoch)
        self._height_state = height_state
        self._router = router
        self._tally_timeout_seconds = tally_timeout_seconds
        self._extension_seconds = 0  # of that timeout
        self.report = CellReport(self._epoch.height)  # all that have arrived, merged
        self.counter = VoteCounter(registry, self._settings, self._epoch.ledger.voters)
        self.height_vote_count = 0  # of `report.admitted`
        self.phase = Phase.IDLE
        self._checkpoint_time = math.inf  # since when the cells are closing for one
        self._adoption_deadline = -math.inf  # for the decision of the proposer that has closed them
        self._early_close_time = math.inf  # since when a cell is closed although the round waits
        self.start_times = dict.fromkeys(Phase, math.inf)
        self.running_phones = RunningPhoneReports(environment, detector, history)
        self._stragglers = StragglerTimer(environment, detector, self._epoch)
        self._remaining_target_seconds = self._settings.target_timeout_seconds  # at most
        if self._epoch.height > self._epoch.round_height:
            age_ms = history.get_decision(self._epoch.height - 1).quorum_age_ms
            self._remaining_target_seconds -= min(age_ms / 1000, self._remaining_target_seconds)
        self.losses = LossReports(environment, self._epoch)
        self.blocked_leaders = BlockedLeaders(environment, detector, self._epoch)

    @property
    def admitted(self) -> PeerSet:
        """The listed voters, removed ones included, and those that the cells have admitted."""
        return self.counter.voters

    @property
    def vote_count(self) -> int:
        """A removed voter counts for no quorum and no target."""
        return self.counter.vote_count

    @property
    def unreachable(self) -> PeerSet:
        return self.report.unreachable

    @property
    def uplinks(self) -> Uplinks:
        return self.report.uplinks

    @property
    def blocked_cells(self) -> PeerSet:
        return self.report.blocked_cells & self.find_open_cells()

    @property
    def is_voting(self) -> bool:
        return self.phase >= Phase.VOTING

    @property
    def has_enough_votes(self) -> bool:
        """Whether the round closes within the straggler timeout."""
        return self.phase >= Phase.AWAITING_STRAGGLERS

    @property
    def is_ending(self) -> bool:
        """Whether the round is expected to close before a checkpoint would be of use."""
        if self.phase is Phase.AWAITING_STRAGGLERS:
            return not self._stragglers.is_long_wait
        return self.is_closing

    @property
    def is_closing(self) -> bool:
        return self.phase >= Phase.DRAINING

    @property
    def is_urgent(self) -> bool:
        """Whether the round is about to end, or waits for a heal. Maintenance then yields."""
        is_unstable = self.is_voting and not self.is_quorum_stable
        return is_unstable or self.has_all_announcements or self.is_ending

    @property
    def has_all_announcements(self) -> bool:
        """Whether a burst of votes is in transit, with which the round has its quorum."""
        report, timeout = self.report, self._timing.failover_timeout_seconds
        if not self._clock.now - timeout < self.start_times[Phase.VOTING] < math.inf:
            return False
        expected = self.reachable - self._epoch.registry.non_voting
        if self.phase is Phase.AWAITING_TARGET and expected <= self.admitted:  # it has arrived
            return False
        is_complete = not report.waiting_cells and report.cells == self._router.all_cells
        return is_complete and not self._epoch.registry.find_shortfall(
            self.admitted | self.reachable, self._settings
        )

    @property
    def is_checkpointing(self) -> bool:
        return self._checkpoint_time < math.inf

    @property
    def closing_time(self) -> float:
        """Since when the cells are closing for the tally."""
        return self.start_times[Phase.DRAINING]

    @property
    def is_closed(self) -> bool:
        """Whether every cell that can commit has closed."""
        return not self.find_open_cells() - self.blocked_cells

    @property
    def has_tally(self) -> bool:
        return self._get_tally() is not None

    @property
    def awaits_storage(self) -> bool:
        """Whether the closed round has long been waiting for servers to store or supply a sum."""
        deadline = self.start_times[Phase.TALLYING] + self._timing.abort_timeout_seconds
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
        return self.target.quorum_time

    @property
    def quorum_age_seconds(self) -> float:
        seconds = self._clock.now - self.start_times[Phase.AWAITING_TARGET]
        return max(seconds, self.target.quorum_age_seconds)

    @property
    def reachable(self) -> PeerSet:
        return self._epoch.registry.acceptors - self.unreachable

    @property
    def is_quorum_reachable(self) -> bool:
        return len(self.reachable) >= self._quorum

    @property
    def needs_poll(self) -> bool:
        """Whether the tally has long been held up by reports of a minority, which may be wrong."""
        deadline = self.start_times[Phase.TALLYING] + self._timing.failover_timeout_seconds
        return self._clock.now > deadline and not self.is_quorum_stable

    @property
    def returned_count(self) -> int:
        return len(self.report.returned)

    @property
    def is_quorum_stable(self) -> bool:
        """Whether a quorum is reachable without the peers that have just returned."""
        return len(self.reachable) - self.returned_count >= self._quorum

    def handle_report(self, report: CellReport) -> None:
        self.height_vote_count += len(added := report.admitted - self.report.admitted)
        self.counter.add_voters(added)
        self.report = merge_reports(self._epoch.layout, self.report, report)
        self.blocked_leaders.add_report(report)
        self.store_quorum_time(report.quorum_time)
        self._enter_phase(Phase.VOTING)
        if report.is_checkpoint and not self.is_checkpointing:
            # Another proposer may be about to abort, for a cause that this one cannot observe.
            self._adoption_deadline = self._clock.now + self._timing.abort_timeout_seconds
            self._adopt_checkpoint()
        if not self.find_open_cells() and self.phase < Phase.TALLYING:
            self._handle_last_close()

    def record_tally_progress(self) -> None:
        """Restart the tally timeout."""
        if self.phase is Phase.TALLYING:
            seconds = self._clock.now - self.start_times[Phase.TALLYING]
            limit = MAX_EXTENSION_COUNT * self._tally_timeout_seconds
            self._extension_seconds = math.ceil(min(seconds, limit))

    def begin_checkpoint(self) -> None:
        """Close all cells, without ending the round. An abort keeps those that close."""
        self._enter_phase(Phase.VOTING)
        self._checkpoint_time = min(self._checkpoint_time, self._clock.now)
        self._clock.schedule_check(self._clock.now)

    def build_batch(self) -> Batch:
        """Return the closed cells' checksums, with the voters that any cell has admitted."""
        checksums = dict(sorted(self.report.closed_set_checksums.items()))
        return Batch(self._epoch.height, self.report.admitted, checksums)

    def store_quorum_time(self, time: float | None) -> None:
        """Note what a proposer has announced, since this peer may succeed it or inform the next."""
        self.target.store_quorum_time(time)

    def handle_progress(self, progress: Progress) -> None:
        """After an abort, `quorum_time` no longer shows that the cohorts have their minimums."""
        self.store_quorum_time(progress.quorum_time)
        has_quorum = progress.quorum_time is not None and self._epoch.attempt == 1
        if has_quorum and progress.vote_count >= self.target.vote_count:
            self._stragglers.record_announcement()
        elif has_quorum and progress.vote_count >= progress.quorum:
            self._stragglers.record_announcement(self._remaining_target_seconds)

    def handle_unreachable_cells(self, cells: PeerSet) -> None:
        """Take `cells` as blocked until their next report."""
        report, voters = self.report, Subset.from_cells(self._epoch.layout, cells).build_set()
        self.report = replace(
            report,
            unreachable=report.unreachable | (voters & self._epoch.registry.acceptors),
            blocked_cells=report.blocked_cells | cells,
        )

    def check_timeouts(self) -> None:
        if not self.is_voting:
            return
        self.running_phones.request_reports()
        self._check_closing()
        if self.is_closing and self.phase < Phase.TALLYING and not self.find_open_cells():
            self._handle_last_close()
        self._check_early_close()

    def build_checkpoint(self, returned_servers: PeerSet) -> Checkpoint | None:
        """Return the outcome, once all cells have closed for it."""
        if not self.is_checkpointing or self.find_open_cells():
            return None
        if not self._clock.check_deadline(self._adoption_deadline):
            return None
        return Checkpoint(
            self.build_batch(),
            returned_servers=returned_servers,
            straggler_age_ms=round(1000 * self._stragglers.age_seconds),
        )

    def build_final(self) -> tuple[Final, bytes] | None:
        """Return the outcome and the encoded labels, once they cover exactly the closed sets."""
        if (output := self._get_tally()) is None or output.labels is None:
            return None
        checksums = self.report.closed_set_checksums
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
        if output is None or self.phase is not Phase.TALLYING:
            return None
        expected = (
            len(self.admitted),
            combine_checksums(self.report.closed_set_checksums.values()),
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
        timeout = self._tally_timeout_seconds + self._extension_seconds
        if self._clock.now > self.start_times[Phase.TALLYING] + timeout:
            reason = describe_tally_timeout(timeout)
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
        is_waiting = bool(self._epoch.ledger.released) and self.phase is Phase.TALLYING
        return is_waiting and self._get_tally() is not None

    def _find_required_blocked_voters(self) -> PeerSet:
        """Another leader of their cell can commit, but they do not reach that one."""
        voters = self.blocked_leaders.find_blocked_voters() - self.admitted
        if not (voters and self.find_shortfall()):
            return NO_PEERS
        shortfall = self._epoch.registry.find_shortfall(self.admitted | voters, self._settings)
        return NO_PEERS if shortfall else voters

    def _enter_phase(self, phase: Phase) -> None:
        while self.phase < phase:
            self.phase = Phase(self.phase + 1)
            self.start_times[self.phase] = self._clock.now
            if self.phase is Phase.AWAITING_STRAGGLERS:
                self._stragglers.start_wait()

    def find_open_cells(self) -> PeerSet:
        return self._router.all_cells - PeerSet.from_indices(self.report.closed_set_checksums)

    def _handle_last_close(self) -> None:
        """Cells that have closed for a checkpoint may have turned voters away."""
        if self._epoch.registry.indices <= self.admitted:
            self._checkpoint_time = math.inf
        if self.is_checkpointing or not self._check_votes():
            self._adopt_checkpoint()
        elif self.is_closing or not self._is_vote_expected():
            self._enter_phase(Phase.TALLYING)

    def _check_early_close(self) -> None:
        """Finish a checkpoint that its proposer and its cells' leaders have all forgotten.

        After a takeover, the reports can lack votes for a while, so this waits.
        """
        if not self._has_closed_early():
            return
        self._early_close_time = min(self._early_close_time, self._clock.now)
        if self._clock.check_deadline(self._early_close_time + self._timing.abort_timeout_seconds):
            self._adopt_checkpoint()

    def _has_closed_early(self) -> bool:
        """Return whether a closed cell lacks a vote for which the round is still waiting."""
        cells = PeerSet.from_indices(self.report.closed_set_checksums)
        if self.is_closing or not cells:
            return False
        voters = self._epoch.layout.placement.collect_voters(cells) - self.admitted
        if not (voters and self.has_enough_votes):
            return bool(voters)
        phones = self.running_phones.find_missing_phones(self.admitted)
        return bool(cells & self.report.waiting_cells or voters & phones)

    def _adopt_checkpoint(self) -> None:
        if not self.is_checkpointing and self.phase < Phase.TALLYING:
            self._outbox.count_mark(Mark.CHECKPOINT_ADOPTED)
            self.begin_checkpoint()

    def _check_votes(self) -> bool:
        """Return whether the round has its quorum, and its target is met or has timed out."""
        if self.find_shortfall():
            return False
        self._enter_phase(Phase.AWAITING_TARGET)
        self.target.record_quorum()
        return self.has_enough_votes or self.target.check_target(self.vote_count)

    def _check_closing(self) -> None:
        if self.phase >= Phase.FORCED or self.is_checkpointing or not self._check_votes():
            return
        self._enter_phase(Phase.AWAITING_STRAGGLERS if self._is_vote_expected() else Phase.DRAINING)
        if self._clock.check_deadline(self._compute_deadline()) and not self._has_closed_early():
            self._outbox.count_mark(Mark.STRAGGLER_TIMEOUT_EXPIRED)
            self._enter_phase(Phase.FORCED)

    def _is_vote_expected(self) -> bool:
        """A cell or a gateway that has not reported may have a running voter."""
        report, phones, admitted = self.report, self.running_phones, self.admitted
        if self._epoch.registry.indices <= admitted:
            return False
        return bool(
            report.waiting_cells
            or report.cells != self._router.all_cells
            or phones.find_missing_phones(admitted)
            or phones.find_unreported_gateways(admitted)
        )

    def _compute_deadline(self) -> float:
        """A phone announces its vote to no cell before the upload is complete."""
        deadline, phones = self._stragglers.deadline, self.running_phones
        if self._clock.now < deadline or self.is_closing:
            return deadline
        if phones.find_uploading_phones(self.admitted, deadline):
            return deadline + self._timing.failover_timeout_seconds
        if phones.find_missing_phones(self.admitted):  # an upload's first report may be in transit
            seconds = self._timing.ping_interval_seconds
            return deadline + min(seconds, self._settings.straggler_timeout_seconds)
        return deadline

    def find_shortfall(self) -> str | None:
        return self.counter.find_shortfall()
