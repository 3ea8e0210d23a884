"""Decides when the cells close for a `Checkpoint`, which gives the attempt a new height.

A round that has enough votes gets no checkpoint for a change: its `Final` applies that. So changes
can delay a round only while it waits for votes anyway. See journal/decisions/ledger.md.
"""

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.stable_polls import StablePolls
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.membership.removal_policy import FleetState
from tallynet.protocol.services.tallying.fold_driver import FoldDriver

# Later heights wait for a round that is ending: a peer may keep losing its disk.
MAX_EARLY_RENEWAL_HEIGHT_COUNT = 2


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
        self._awaits_carry_over = False

    @property
    def needs_complete_poll(self) -> bool:
        return (
            bool(self._changes)
            or self._prover.has_untolerated_peers
            or self._returned.is_renewal_due
            or self._folds.is_recording_due
            or self._supervisor.is_checkpointing
        )

    def check_causes(self, fleet: FleetState) -> None:
        """Begin the checkpoint once it has a cause, and the reachable peers have settled."""
        if self._supervisor.is_checkpointing or (mark := self._find_cause(fleet)) is None:
            self._polls.reset_timeout()
        elif self._polls.check_timeout(fleet.reachable, self._timing.abort_timeout_seconds):
            self._outbox.count_mark(mark)
            self._polls.reset_timeout()
            self._supervisor.begin_checkpoint()

    def _find_cause(self, fleet: FleetState) -> Mark | None:
        supervisor = self._supervisor
        if self._prover.is_renewing and not self._check_round_ending(fleet):
            return Mark.CHECKPOINT_FOR_RENEWAL
        if supervisor.has_enough_votes:
            return None
        if self._returned.is_renewal_due or supervisor.losses.find_proven_loss(is_final=True)[1]:
            return Mark.CHECKPOINT_FOR_RENEWAL
        if self._folds.is_recording_due and not self._check_carry_over(fleet):
            return Mark.CHECKPOINT_FOR_SUM
        delay = self._timing.membership_delay_seconds if supervisor.is_voting else 0
        if not self._changes or self._clock.now < self._changes.start_time + delay:
            return None
        if self._changes.key_orders:
            return Mark.CHECKPOINT_FOR_MEMBERSHIP
        if self._check_carry_over(fleet):
            return None
        joins, _, plan = self._changes.select_changes(fleet)
        is_outdated = plan.needs_layout or plan.leaving != self._epoch.layout.leaving
        has_changes = joins or plan.applied or plan.accepted or is_outdated
        return Mark.CHECKPOINT_FOR_MEMBERSHIP if has_changes else None

    def _check_round_ending(self, fleet: FleetState) -> bool:
        """Return whether the wiped peers wait for the close, or for a carry-over."""
        if self._epoch.height - self._epoch.round_height < MAX_EARLY_RENEWAL_HEIGHT_COUNT:
            return self._supervisor.is_closing
        return self._supervisor.has_enough_votes or self._check_carry_over(fleet)

    def _check_carry_over(self, fleet: FleetState) -> bool:
        """Return whether the checkpoint waits for a carry-over, which keeps its cell open.

        A short one ends while the timeout runs. Only a longer one cancels that.
        """
        deadline = self._polls.start_time + self._timing.abort_timeout_seconds
        is_carrying = self._supervisor.is_voting and fleet.evidence.is_carrying
        self._awaits_carry_over = is_carrying and (
            self._awaits_carry_over or self._clock.now >= deadline
        )
        return self._awaits_carry_over
