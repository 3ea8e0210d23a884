"""Decides when a height ends without a result: with an `Abort`, or with the `Bootstrap`."""

import math

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Abort, AbortCause, Bootstrap
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.membership.removal_policy import FleetState

# While the number of reachable peers grows by this share, a blocked attempt may yet recover.
RECOVERY_GROWTH_PERCENT = 2
MAX_TIMEOUT_DOUBLING_COUNT = 5
# Later attempts end before wiped peers are renewed: one that keeps losing its disk would abort all.
MAX_EARLY_RENEWAL_ATTEMPT = 2

_MARKS = {
    AbortCause.BLOCKED_CELL: Mark.ABORTED_FOR_CELL,
    AbortCause.LOST_VOTES: Mark.ABORTED_FOR_LOST_VOTE,
    AbortCause.TALLY_TIMEOUT: Mark.ABORTED_FOR_TALLY_TIMEOUT,
    AbortCause.LOST_LABELS: Mark.ABORTED_FOR_LOST_LABELS,
    AbortCause.MEMBERSHIP: Mark.ABORTED_FOR_MEMBERSHIP,
    AbortCause.RENEWAL: Mark.ABORTED_FOR_RENEWAL,
    AbortCause.RETURNED_SERVERS: Mark.ABORTED_FOR_RENEWAL,
}


class AbortPolicy:
    def __init__(
        self,
        environment: Environment,
        epoch: Epoch,
        supervisor: Supervisor,
        changes: PendingChanges,
        prover: FreshnessProver,
        returned: ReturnedServers,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._is_absent = environment.identity.index in epoch.layout.absent
        self._epoch = epoch
        self._supervisor = supervisor
        self._changes = changes
        self._prover = prover
        self._returned = returned
        # Since when polls have found a quorum, of about this size, while there was cause to end
        # the attempt without a result.
        self._stable_time = math.inf
        self._stable_count = 0
        self._awaits_carry_over = False

    @property
    def is_waiting(self) -> bool:
        """Whether a timeout is running, during which polls must keep finding a quorum."""
        return self._stable_time < math.inf

    @property
    def needs_complete_poll(self) -> bool:
        """Whether some decision depends on which peers are reachable, beyond a quorum."""
        return (
            self._epoch.height == BOOTSTRAP_HEIGHT
            or self.is_waiting
            or bool(self._changes)
            or self._prover.has_untolerated_peers
            or self._returned.is_renewal_due
            or self._supervisor.losses.needs_poll
            or self._supervisor.find_abort_cause() is not None
        )

    def reset_timeout(self) -> None:
        self._stable_time = math.inf

    def build_bootstrap(self, reachable: PeerSet) -> Bootstrap | None:
        # A process that is confirmed before this decision is fresh for round 1.
        is_complete = self._epoch.registry.acceptors <= reachable & self._prover.confirmed
        if is_complete or self._is_stable(reachable, self._timing.bootstrap_timeout_seconds):
            return Bootstrap()
        return None

    def build_abort(self, fleet: FleetState) -> Abort | None:
        abort = self._supervisor.find_abort_cause() or self._find_cause_to_renew(fleet)
        if fleet.reachable <= fleet.evidence.lacking_reference:
            reason = "no reachable peer has the labels that the votes are coded against"
            abort = Abort(reason, AbortCause.LOST_LABELS)
        if abort is None:
            self.reset_timeout()
            return None
        timeout = self._timing.abort_timeout_seconds
        is_split = self._is_absent and fleet.evidence.has_present_parent
        if abort.cause is AbortCause.BLOCKED_CELL and is_split:
            timeout = self._compute_split_timeout()
        elif abort.cause is AbortCause.BLOCKED_CELL and self._can_cells_commit(fleet):
            timeout = self._timing.leader_abort_timeout_seconds
        # A cell's report lags behind a heal, but then some leader reports returned voters.
        elif abort.cause is AbortCause.BLOCKED_CELL and not self._supervisor.returned_count:
            timeout = self._timing.cell_abort_timeout_seconds
        elif abort.cause is AbortCause.LOST_LABELS:  # each running phone has connected by then
            timeout = 2 * self._timing.heartbeat_interval_seconds
        is_due = self._is_stable(fleet.reachable, timeout)
        if abort.cause is AbortCause.LOST_VOTES:  # a report outlasts a loss that a heal has ended
            is_due &= self._supervisor.losses.find_proven_loss()[0] >= self._stable_time + timeout
        if is_due:
            self._outbox.count_mark(_MARKS[abort.cause])
            return abort
        return None

    def _compute_split_timeout(self) -> float:
        """The layout's servers are running, and only outbound-only peers link them to this one.

        Either side can abort the attempts of the other. So the timeout doubles with each attempt,
        and is the longest while no vote waits on this side.
        """
        supervisor, doubling_count = self._supervisor, MAX_TIMEOUT_DOUBLING_COUNT
        if supervisor.blocked_leaders.find_blocked_voters() - supervisor.admitted:
            doubling_count = min(self._epoch.attempt - 1, doubling_count)
        return self._timing.leader_abort_timeout_seconds * (1 << doubling_count)

    def _can_cells_commit(self, fleet: FleetState) -> bool:
        """Return whether the poll reaches a quorum of each blocked cell, unlike its leader."""
        rules = (self._epoch.layout.cells[index].rule for index in self._supervisor.blocked_cells)
        return all(rule.is_quorum(fleet.responders, unreachable=rule.members) for rule in rules)

    def _find_cause_to_renew(self, fleet: FleetState) -> Abort | None:
        """Return why an attempt that is waiting for votes should be replaced by a new one."""
        if self._prover.is_renewing and not self._check_round_ending(fleet):
            wiped_count = len(self._prover.wiped)
            return Abort(f"peers that have lost their disks: {wiped_count}", AbortCause.RENEWAL)
        if self._supervisor.has_enough_votes:
            return None
        if self._returned.is_renewal_due:
            return Abort(
                self._returned.abort_reason,
                AbortCause.RETURNED_SERVERS,
                returned_servers=self._returned.peers,
            )
        if reason := self._supervisor.losses.find_proven_loss(is_final=True)[1]:
            return Abort(reason, AbortCause.RENEWAL)
        delay = self._timing.membership_delay_seconds if self._supervisor.is_voting else 0
        if not self._changes or self._clock.now < self._changes.start_time + delay:
            return None
        if self._changes.key_orders:
            return Abort("the operator is changing keys", AbortCause.MEMBERSHIP)
        if self._check_carry_over(fleet):
            return None
        joins, _, plan = self._changes.select_changes(fleet)
        is_outdated = plan.needs_layout or plan.leaving != self._epoch.layout.leaving
        if joins or plan.applied or plan.accepted or is_outdated:
            return Abort("peers are joining or being removed", AbortCause.MEMBERSHIP)
        return None

    def _check_round_ending(self, fleet: FleetState) -> bool:
        """Return whether the wiped peers wait for the close, or for a carry-over."""
        supervisor = self._supervisor
        if self._epoch.attempt <= MAX_EARLY_RENEWAL_ATTEMPT:
            return supervisor.is_closing
        return supervisor.has_enough_votes or self._check_carry_over(fleet)

    def _check_carry_over(self, fleet: FleetState) -> bool:
        """Return whether a renewal waits for a carry-over, which an abort would restart.

        A short one ends while the timeout of the abort runs. Only a longer one cancels that.
        """
        deadline = self._stable_time + self._timing.abort_timeout_seconds
        is_carrying = self._supervisor.is_voting and fleet.evidence.is_carrying
        self._awaits_carry_over = is_carrying and (
            self._awaits_carry_over or self._clock.now >= deadline
        )
        return self._awaits_carry_over

    def _is_stable(self, reachable: PeerSet, timeout: float) -> bool:
        """Return whether polls have found about this many peers for `timeout` seconds."""
        now = self._clock.now
        has_grown = 100 * len(reachable) > (100 + RECOVERY_GROWTH_PERCENT) * self._stable_count
        if self._stable_time == math.inf or has_grown:
            self._stable_time, self._stable_count = now, len(reachable)
        return now >= self._stable_time + timeout
