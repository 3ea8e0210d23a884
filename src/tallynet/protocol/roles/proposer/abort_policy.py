"""Decides when a height ends without a result: with an `Abort`, or with the `Bootstrap`."""

import math

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.current_keepers import has_server_majority
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Abort, AbortCause, Bootstrap
from tallynet.protocol.records.ledger import Ledger
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.loss_reports import Loss, LossKind
from tallynet.protocol.roles.proposer.releases import LossVerdict, plan_releases
from tallynet.protocol.roles.proposer.stable_polls import StablePolls
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.services.membership.removal_policy import FleetState

MAX_TIMEOUT_DOUBLING_COUNT = 5

_MARKS = {
    AbortCause.BLOCKED_CELL: Mark.ABORTED_FOR_CELL,
    AbortCause.LOST_VOTES: Mark.ABORTED_FOR_LOST_VOTE,
    AbortCause.TALLY_TIMEOUT: Mark.ABORTED_FOR_TALLY_TIMEOUT,
    AbortCause.LOST_LABELS: Mark.ABORTED_FOR_LOST_LABELS,
    AbortCause.LOST_SUM: Mark.ABORTED_FOR_LOST_SUM,
    AbortCause.UNSTORED_RECOVERY: Mark.ABORTED_FOR_UNSTORED_RECOVERY,
}
_LOSS_KINDS = {AbortCause.LOST_VOTES: LossKind.VOTES, AbortCause.LOST_SUM: LossKind.SUM}


class AbortPolicy:
    def __init__(
        self,
        environment: Environment,
        history: History,
        supervisor: Supervisor,
        prover: FreshnessProver,
        polls: StablePolls,
        tunnel: HolderTunnel,
    ) -> None:
        self._history, epoch = history, history.epoch
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._is_absent = environment.identity.index in epoch.layout.absent
        self._epoch = epoch
        self._supervisor = supervisor
        self._prover = prover
        self._polls = polls
        self._tunnel = tunnel
        self._cell = epoch.layout.get_cell(environment.identity.index)
        self._waiting_time = math.inf  # since when votes wait on this side of a split
        self._confirmed: Abort | None = None
        self._losses: list[Loss] = []  # as of the confirmation
        self._verdict = LossVerdict(NO_PEERS)  # the same

    @property
    def is_confirmed(self) -> bool:
        return self._confirmed is not None

    @property
    def needs_complete_poll(self) -> bool:
        """Whether some decision depends on which peers are reachable, beyond a quorum."""
        return (
            self._epoch.height == BOOTSTRAP_HEIGHT
            or self._polls.is_running
            or self.is_confirmed
            or self._supervisor.losses.needs_poll
            or self._supervisor.find_abort_cause() is not None
        )

    def build_bootstrap(self, reachable: PeerSet) -> Bootstrap | None:
        # A process that is confirmed before this decision is fresh for round 1.
        is_complete = self._epoch.registry.acceptors <= reachable & self._prover.confirmed
        if is_complete or self._polls.check_timeout(reachable, self._timing.outage_timeout_seconds):
            return Bootstrap()
        return None

    def find_abort(self, fleet: FleetState) -> Abort | None:
        if fleet.reachable <= fleet.evidence.lacking_reference:
            reason = "no reachable peer has the labels that the votes are coded against"
            return Abort(reason, AbortCause.LOST_LABELS)
        if self._can_replace_recovery(fleet.reachable):
            reason = "too few servers are reachable to store recovered votes, whose voters run"
            return Abort(reason, AbortCause.UNSTORED_RECOVERY)
        if self._is_storage_overdue(fleet.reachable):
            reason = "too few servers have been reachable to store recovered votes"
            return Abort(reason, AbortCause.UNSTORED_RECOVERY)
        return self._supervisor.find_abort_cause()

    def confirm_abort(self, abort: Abort, fleet: FleetState) -> None:
        """Close the cells that can close, once the cause that `abort` names has lasted."""
        timeout = self._timing.abort_timeout_seconds
        is_overdue = self._is_storage_overdue(fleet.reachable)
        is_outnumbered = self._is_outnumbered()
        has_other_side = self._is_absent and fleet.evidence.has_present_parent
        is_split = is_outnumbered or (has_other_side and not self._has_wiped_cell(fleet))
        if is_split and (abort.cause is AbortCause.BLOCKED_CELL or abort.cause in _LOSS_KINDS):
            timeout = self._compute_split_timeout(is_outnumbered)
        elif abort.cause is AbortCause.BLOCKED_CELL and self._can_cells_commit(fleet):
            timeout = self._timing.failover_timeout_seconds
        # A cell's report lags behind a heal, but then some leader reports returned voters.
        elif abort.cause is AbortCause.BLOCKED_CELL and not self._supervisor.returned_count:
            timeout /= 2
        elif abort.cause is AbortCause.UNSTORED_RECOVERY and not is_overdue:
            timeout = self._timing.failover_timeout_seconds
        elif abort.cause is AbortCause.LOST_LABELS:  # each running phone has connected by then
            timeout = 2 * self._timing.heartbeat_interval_seconds
        is_due = self._polls.check_timeout(fleet.reachable, timeout)
        if (kind := _LOSS_KINDS.get(abort.cause)) is not None:  # a report outlasts a healed loss
            is_due &= (
                self._supervisor.losses.find_report_time(kind) >= self._polls.start_time + timeout
            )
        if is_due:
            self._outbox.count_mark(_MARKS[abort.cause])
            losses, is_timeout = self._supervisor.losses, abort.cause is AbortCause.TALLY_TIMEOUT
            list_losses = losses.list_losses if is_timeout else losses.list_proven_losses
            self._confirmed, self._losses = abort, list_losses(LossKind.VOTES)
            self._verdict = LossVerdict(losses.reachable, self._compute_expiry_age(), is_overdue)
            self._supervisor.begin_checkpoint()

    def build_abort(self, ledger: Ledger, reachable: PeerSet) -> Abort | None:
        """Return the confirmed one, once the cells have closed or have had their time for that."""
        supervisor = self._supervisor
        if self._confirmed is None or (supervisor.delays_votes and not supervisor.is_closed):
            return None
        closed = supervisor.build_batch()
        abort = plan_releases(
            self._confirmed, self._history, ledger, closed, self._losses, reachable, self._verdict
        )
        return replace(abort, drops_sum=abort.drops_sum and ledger.sum == self._epoch.ledger.sum)

    def _compute_expiry_age(self) -> float:
        """A round that could close waits one tally timeout for holders that keep failing."""
        if not self._supervisor.has_enough_votes:
            return -math.inf
        return self._supervisor.quorum_age_seconds - self._timing.tally_timeout_seconds

    def _is_storage_overdue(self, reachable: PeerSet) -> bool:
        """Return whether a round that needs no recovered vote has waited a tally timeout for it."""
        epoch, supervisor = self._epoch, self._supervisor
        deadline = supervisor.start_times[Phase.TALLYING] + self._timing.tally_timeout_seconds
        if not (epoch.ledger.has_recovered_batch and self._clock.now > deadline):
            return False
        voters = supervisor.admitted
        for batch in epoch.ledger.recovered_batches:
            voters -= batch.voters - reachable  # a running voter sends its vote again
        return (
            supervisor.awaits_storage
            and not has_server_majority(self._history, reachable)
            and not epoch.registry.find_shortfall(voters, epoch.settings)
        )

    def _can_replace_recovery(self, reachable: PeerSet) -> bool:
        """Return whether the round waits only to store votes that their voters can send again.

        It is tried once in a round, since a voter that has lost its disk sends nothing.
        """
        epoch, batches = self._epoch, self._epoch.ledger.recovered_batches
        if not (batches and self._supervisor.awaits_storage):
            return False
        outcomes = (self._history.get_decision(height).outcome for height in epoch.aborted_heights)
        causes = (outcome.cause for outcome in outcomes if isinstance(outcome, Abort))
        return (
            all(batch.voters <= reachable for batch in batches)
            and not has_server_majority(self._history, reachable)
            and AbortCause.UNSTORED_RECOVERY not in causes
        )

    def _is_outnumbered(self) -> bool:
        """Return whether more servers may be running on the other side of outbound-only peers."""
        if self._cell is None:
            return False
        leaders = self._tunnel.list_distant_leaders(self._cell)
        return any(map(self._tunnel.find_route, leaders)) or any(
            map(self._tunnel.is_searching, leaders)
        )

    def _compute_split_timeout(self, is_outnumbered: bool) -> float:
        """The layout's servers are running, and only outbound-only peers link them to this one.

        Either side can abort the attempts of the other. So the timeout doubles with each attempt,
        and is the longest while no vote waits on this side, and the listed votes do not suffice.
        """
        supervisor, now = self._supervisor, self._clock.now
        tunneled = self._epoch.registry.servers if is_outnumbered else NO_PEERS
        if supervisor.blocked_leaders.find_blocked_voters() - supervisor.admitted - tunneled:
            self._waiting_time = min(self._waiting_time, now)
        elif not supervisor.find_shortfall() and supervisor.target.check_target(
            supervisor.vote_count
        ):  # a side that can decide closes the round within the straggler timeout
            time = now + self._epoch.settings.straggler_timeout_seconds
            self._waiting_time = min(self._waiting_time, time)
        else:  # a voter also asks this side briefly while the other one admits its vote
            self._waiting_time = math.inf
        timeout = self._timing.failover_timeout_seconds
        idle_seconds = max(0.0, self._waiting_time - min(self._polls.start_time, now))
        return min(
            idle_seconds
            + timeout * (1 << min(self._epoch.attempt - 1, MAX_TIMEOUT_DOUBLING_COUNT)),
            timeout * (1 << MAX_TIMEOUT_DOUBLING_COUNT),
        )

    def _can_cells_commit(self, fleet: FleetState) -> bool:
        """Return whether the poll reaches a quorum of each blocked cell, unlike its leader."""
        rules = (self._epoch.layout.cells[index].rule for index in self._supervisor.blocked_cells)
        return all(rule.is_quorum(fleet.responders, unreachable=rule.members) for rule in rules)

    def _has_wiped_cell(self, fleet: FleetState) -> bool:
        """Return whether a blocked cell would lack a quorum even if its silent holders replied."""
        rules = (self._epoch.layout.cells[index].rule for index in self._supervisor.blocked_cells)
        return not all(
            rule.is_quorum(fleet.responders | Responders(rule.members), unreachable=NO_PEERS)
            for rule in rules
        )
