"""Decides when the cells close for a `Checkpoint`, which gives the attempt a new height.

A round that is ending gets no checkpoint for a change: its `Final` applies that. So changes can
delay a round only while it waits for votes anyway. See journal/decisions/ledger.md.
"""

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.roles.proposer.fold_policy import FoldPolicy
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.loss_reports import LossKind
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.stable_polls import RECOVERY_GROWTH_PERCENT, StablePolls
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.membership.removal_policy import FleetState
from tallynet.protocol.services.tallying.fold_driver import FoldDriver

# Later heights wait for a round that is ending: a peer may keep losing its disk.
MAX_EARLY_RENEWAL_HEIGHT_COUNT = 2
MAX_CELL_VOTE_COUNT = 2_000
# Some phone of a large fleet is always joining, and each decision costs every later start.
PHONES_PER_SPACING_SECOND, MAX_PHONE_SPACING_SECONDS = 2_000, 300.0


class CheckpointPolicy:
    def __init__(
        self,
        environment: Environment,
        epoch: Epoch,
        supervisor: Supervisor,
        changes: PendingChanges,
        prover: FreshnessProver,
        returned: ReturnedServers,
        folds: FoldDriver,
        fold_policy: FoldPolicy,
        polls: StablePolls,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._epoch = epoch
        self._supervisor = supervisor
        self._changes = changes
        self._prover = prover
        self._returned = returned
        self._folds = folds
        self._polls = polls
        self._fold_policy = fold_policy
        self._start_time = self._clock.now
        # An abort may have left out servers with partial links, which a poll does not show.
        self.keeps_layout = False
        self.is_periodic = False  # whether the checkpoint is one of the many of a long round

    @property
    def needs_complete_poll(self) -> bool:
        return (
            bool(self._changes)
            or self._prover.has_untolerated_peers
            or self._returned.is_renewal_due
            or self._is_recording_due()
            or self._supervisor.is_checkpointing
            or bool(self._epoch.ledger.released)
            or self._is_height_full()
            or self._is_open_sum_due()
        )

    def check_causes(self, fleet: FleetState, has_recoverable_votes: bool) -> None:
        """A cause that changes the layout first waits until the reachable peers have settled."""
        mark = None
        if self._supervisor.is_checkpointing:
            self._polls.reset_timeout()
            return
        if has_recoverable_votes:
            mark = Mark.CHECKPOINT_FOR_RECOVERY
        elif self._is_height_full():
            mark = Mark.CHECKPOINT_FOR_SIZE
        elif self._has_waiting_phones():
            mark = Mark.CHECKPOINT_FOR_PHONES
        elif (cause := self._find_cause(fleet)) is None:
            self._polls.reset_timeout()
        elif self._has_settled(cause, fleet):
            mark = cause
        if mark is not None:
            self._outbox.count_mark(mark)
            self._polls.reset_timeout()
            self.is_periodic = mark in (Mark.CHECKPOINT_FOR_SIZE, Mark.CHECKPOINT_FOR_PHONES)
            self.keeps_layout = (
                self.is_periodic
                or mark is Mark.CHECKPOINT_FOR_RECOVERY
                or (mark is Mark.CHECKPOINT_FOR_SUM and not self._folds.is_recording_due)
            )
            self._supervisor.begin_checkpoint()

    def _has_settled(self, cause: Mark, fleet: FleetState) -> bool:
        """A checkpoint that has omitted a sum has already waited for the same peers."""
        epoch, timeout = self._epoch, self._timing.abort_timeout_seconds
        if cause is Mark.CHECKPOINT_FOR_RENEWAL and self._is_mass_return_complete(fleet):
            timeout = self._timing.retry_delay_seconds  # for the last proofs of freshness
        is_settled = self._polls.check_timeout(fleet.reachable, timeout)
        if cause is not Mark.CHECKPOINT_FOR_SUM or not self._folds.is_recording_due:
            return is_settled
        if self._supervisor.is_voting:  # a burst shows only once all of its votes are announced
            voting_time = self._supervisor.start_times[Phase.VOTING]
            return is_settled and self._clock.now >= voting_time + timeout
        is_sequel = epoch.height > epoch.round_height and fleet.reachable == epoch.layout.reachable
        return is_settled or is_sequel

    def _is_mass_return_complete(self, fleet: FleetState) -> bool:
        """Return whether no vote is delayed, and too few peers are absent to restart the wait."""
        absent_count = len(self._epoch.registry.acceptors - fleet.reachable)
        return (
            len(self._returned.peers) >= MIN_SILENT_COUNT
            and not self._supervisor.is_voting
            and 100 * absent_count <= RECOVERY_GROWTH_PERCENT * len(fleet.reachable)
        )

    def _is_height_full(self) -> bool:
        """The work of a cell's holders for each entry of its log grows with that log."""
        epoch, supervisor = self._epoch, self._supervisor
        if self._clock.now < self._start_time + self._timing.checkpoint_delay_seconds:
            return False
        is_full = supervisor.height_vote_count >= MAX_CELL_VOTE_COUNT * len(epoch.layout.cells)
        return is_full and not supervisor.is_ending

    def _has_waiting_phones(self) -> bool:
        """A checkpoint delays the votes in transit, so one that follows votes is spaced."""
        supervisor, timing = self._supervisor, self._timing
        if not self._changes.has_many_phones or supervisor.has_enough_votes:
            return False
        seconds = timing.abort_timeout_seconds if supervisor.report.admitted else 0
        return self._clock.check_deadline(self._start_time + seconds)

    def _find_cause(self, fleet: FleetState) -> Mark | None:
        supervisor = self._supervisor
        is_early = self._epoch.height - self._epoch.round_height < MAX_EARLY_RENEWAL_HEIGHT_COUNT
        # A renewal would also void the receipts of a sum for which the `Final` is waiting.
        is_deferred = supervisor.is_ending and (supervisor.is_closing or not is_early)
        if self._prover.is_renewing and not is_deferred:
            return Mark.CHECKPOINT_FOR_RENEWAL
        is_ending = supervisor.is_ending and not supervisor.awaits_storage
        if is_ending or supervisor.has_all_announcements:
            return None
        # An abort may have left them out for their partial links, which would cause the next one.
        needs_servers = supervisor.awaits_storage and (
            supervisor.losses.list_losses(LossKind.SUM)
            or not self._fold_policy.can_store_sum(fleet.reachable)
        )
        has_time = not supervisor.has_enough_votes or needs_servers
        is_due = self._returned.is_renewal_due and (has_time or self._epoch.attempt == 1)
        if is_due or supervisor.losses.list_proven_losses(LossKind.READ):
            return Mark.CHECKPOINT_FOR_RENEWAL
        if (
            self._is_recording_due() and not self._may_have_rival(fleet)
        ) or self._is_open_sum_due():
            return Mark.CHECKPOINT_FOR_SUM
        delay = self._timing.membership_delay_seconds if supervisor.is_voting else 0
        if not self._changes:
            return None
        due_time = self._changes.start_time + delay
        if registrations := self._changes.select_registrations(
            fleet
        ):  # these phones are waiting to vote
            # The delay spaces a round's checkpoints. The first one follows none.
            is_first = self._epoch.height == self._epoch.round_height
            spacing = 0.0 if is_first else self._timing.checkpoint_delay_seconds
            due_time = min(due_time, self._start_time + spacing)
        if self._changes.has_only_phones:
            seconds = len(self._epoch.registry.phones) / PHONES_PER_SPACING_SECOND
            due_time = max(due_time, self._start_time + min(seconds, MAX_PHONE_SPACING_SECONDS))
        if self._clock.now < due_time:
            return None
        joins, _, plan = self._changes.select_changes(fleet)
        is_outdated = plan.needs_layout or plan.leaving != self._epoch.layout.leaving
        has_changes = joins or plan.applied or plan.accepted or self._changes.key_orders
        is_outdated |= bool(registrations)
        return Mark.CHECKPOINT_FOR_MEMBERSHIP if has_changes or is_outdated else None

    def _may_have_rival(self, fleet: FleetState) -> bool:
        """A server that the poll misses, unlike the cells, may lead beside this peer.

        It would finish the checkpoint without this peer's sums. So the round's `Final` gets a turn.
        """
        layout, supervisor = self._epoch.layout, self._supervisor
        missed = (layout.placement.servers & layout.reachable) - fleet.reachable
        is_early = self._clock.now < self._start_time + 2 * self._timing.job_timeout_seconds
        return is_early and supervisor.is_voting and bool(missed - supervisor.unreachable)

    def _is_recording_due(self) -> bool:
        """Return whether a decision should record the sum of a final round, or its loss."""
        lost_heights = self._supervisor.losses.list_lost_heights()
        if self._folds.is_recording_due or self._folds.select_lost_rounds(lost_heights):
            return True
        rounds = {stored.round_number for stored in self._folds.list_sums(NO_PEERS)}
        return (
            bool(rounds - {self._epoch.round_number}) and self._fold_policy.are_final_sums_awaited
        )

    def _is_open_sum_due(self) -> bool:
        """Return whether the open round's stored sum should no longer wait for another decision."""
        # If keepers have restarted, this checkpoint records no sum, but the next height does.
        sums = self._folds.list_sums(NO_PEERS)
        if all(item.round_number != self._epoch.round_number for item in sums):
            return False
        is_old = self._clock.now >= self._start_time + self._timing.repair_delay_seconds
        return is_old or self._fold_policy.is_urgent(self._supervisor.unreachable)
