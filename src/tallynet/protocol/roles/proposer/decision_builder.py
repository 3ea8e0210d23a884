"""Chooses the outcome of a height from the last poll, and builds the decision around it."""

from msgspec.structs import replace

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.current_keepers import has_server_majority
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.order_checks import judge_orders
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.chain.round_records import read_final_unix_ms
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.records.decision import (
    BOOTSTRAP_HEIGHT,
    Abort,
    AbortCause,
    Checkpoint,
    Decision,
    Outcome,
    Proposal,
)
from tallynet.protocol.records.handover import NO_EVIDENCE, HandoverEvidence
from tallynet.protocol.records.ledger import Ledger, record_sums
from tallynet.protocol.roles.proposer.abort_policy import AbortPolicy
from tallynet.protocol.roles.proposer.checkpoint_policy import CheckpointPolicy
from tallynet.protocol.roles.proposer.fold_policy import FoldPolicy
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.inventory_scan import InventoryScan
from tallynet.protocol.roles.proposer.missed_inventories import MissedInventories
from tallynet.protocol.roles.proposer.rebalance import plan_rebalance
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.stable_polls import StablePolls
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.roles.proposer.task_switch import TaskSwitch
from tallynet.protocol.roles.proposer.version_polls import VersionPolls
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.membership.removal_policy import FleetState, collect_indices
from tallynet.protocol.services.tallying.fold_driver import FoldDriver


class DecisionBuilder:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        supervisor: Supervisor,
        released: ReleasedVotes,
        changes: PendingChanges,
        returned: ReturnedServers,
        folds: FoldDriver,
        fold_policy: FoldPolicy,
        prover: FreshnessProver,
        polls: StablePolls,
        missed_inventories: MissedInventories,
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._settings = history.epoch.settings
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._disk = disk
        self._history = history
        self._epoch = epoch = history.epoch
        self._supervisor = supervisor
        self._released = released
        self._changes = changes
        self._returned = returned
        self._folds = folds
        self._prover = prover
        self._aborts = AbortPolicy(
            environment, history, supervisor, prover, polls, missed_inventories.tunnel
        )
        self._checkpoints = CheckpointPolicy(
            environment, epoch, supervisor, changes, prover, returned, folds, fold_policy, polls
        )
        self._scan = InventoryScan()
        self._missed_inventories = missed_inventories
        self.task_switch = TaskSwitch(environment, history)
        self.versions = VersionPolls(environment, history, supervisor, self.task_switch)
        self._start_time = self._clock.now
        self.is_poll_complete = False
        self._silent: PeerSet | None = None  # the acceptors that the last complete poll has missed
        self._evidence = NO_EVIDENCE  # of the last poll's responders

    @property
    def needs_complete_poll(self) -> bool:
        needs_all = self._aborts.needs_complete_poll or self._checkpoints.needs_complete_poll
        needs_all = needs_all or self.versions.needs_complete_poll
        return needs_all or bool(self._evidence.lacking_reference)

    def start_poll(self, prepare: Prepare) -> Prepare:
        """Return `prepare` with the questions of this poll."""
        self.is_poll_complete = False
        self.versions.handle_poll_start()
        start_voter = self._scan.start_poll(self._clock.now)
        self._missed_inventories.start_poll(start_voter, self._supervisor.is_closing)
        confirmed = self._prover.handle_poll_start()
        checks_links = self._supervisor.blocked_leaders.needs_links(self._silent)
        return replace(
            prepare, confirmed=confirmed, inventory_start=start_voter, checks_links=checks_links
        )

    def set_evidence(self, evidence: HandoverEvidence) -> None:
        """A duplicate stays one, also while its reporter has not answered the newest poll."""
        duplicates = HandoverEvidence(duplicate_indices=self._evidence.duplicate_indices)
        window = self._missed_inventories.extend_window(evidence.window)
        self._evidence = replace(evidence | duplicates, window=window)
        self.task_switch.add_evidence(evidence.task)

    def handle_poll_quorum(self, responders: Responders, is_complete: bool) -> None:
        self.is_poll_complete = is_complete
        self._missed_inventories.record_poll(responders.members)
        if is_complete:
            self._silent = self._epoch.registry.acceptors - responders.members
            self.versions.handle_complete_poll(responders.members, self._evidence.versions)
            self._scan.handle_complete_poll(self._evidence.window, self._has_recoverable_votes())
            holders = self._released.select_awaited_holders(self._silent, self._evidence.inventory)
            if self._missed_inventories.request_windows(holders):
                self._scan.repeat_window()
            tunneled = self._missed_inventories.tunneled_holders
            self._supervisor.losses.record_complete_poll(responders.members, tunneled)
        self._returned.handle_poll_quorum(responders, self._evidence.degraded, is_complete)
        self._prover.handle_poll_quorum(responders, is_complete, self._evidence.has_confirmations)

    @property
    def lacks_inventory(self) -> bool:
        """Whether a released cell may have votes that no complete poll has shown."""
        return self._silent is None or self._released.has_silent_cell(self._silent)

    def find_recoverable_voters(self) -> PeerSet | None:
        """Return those of released cells, or None until a complete poll has shown them."""
        if not self._epoch.ledger.released:
            return NO_PEERS
        if self._silent is None or not self._scan.is_complete:
            return None
        return self._released.find_recoverable_voters(self._evidence.inventory)

    def needs_inventory(self, leader: Leader, request_time: float) -> bool:
        """A released cell's holder can return at any time, and a `Final` needs a new poll."""
        if not self._epoch.ledger.released:
            return False
        now, timing = self._clock.now, self._timing
        interval = max(
            timing.max_retry_delay_seconds, timing.compute_ping_interval(now - self._start_time)
        )
        has_silent_server = bool(self._epoch.registry.servers - leader.promised.members)
        is_old = has_silent_server and now >= request_time + interval
        is_unfinished = not (self._scan.is_complete or self._supervisor.is_checkpointing)
        return (
            is_old or is_unfinished or self._scan.pass_time < self._supervisor.closing_time <= now
        )

    def build_proposal(self, leader: Leader) -> Proposal | None:
        """`leader` has completed phase 1, and found no proposal."""
        epoch, labels = self._epoch, b""
        outcome: Outcome | None = None
        reachable = leader.promised.members
        ledger = record_sums(epoch.ledger, sums := self._folds.list_sums(self._prover.restarted))
        result = self._supervisor.build_final() if self._is_recovery_complete(ledger) else None
        if result is not None:
            self.versions.handle_tally()
            if self.versions.delays_final:
                return None
            outcome, labels = result
            # The cells' reports are newer than phase 1. But a quorum will accept this decision, so
            # reports that leave less are wrong, and would give the next layout too few holders.
            if self._supervisor.is_quorum_reachable and not self._has_unpolled_server():
                reachable = self._supervisor.reachable
        elif self.is_poll_complete and epoch.height == BOOTSTRAP_HEIGHT:
            outcome = self._aborts.build_bootstrap(reachable)
        elif self.is_poll_complete:
            outcome = self._select_outcome(self.describe_fleet(leader, reachable), ledger)
        if outcome is None:
            return None
        reachable |= PeerSet.from_indices([self._index])  # it accepts connections
        fleet = self.describe_fleet(leader, reachable)._replace(is_final=result is not None)
        joins, nonces, plan = self._changes.select_changes(fleet)
        if isinstance(outcome, Abort) and not (joins or plan.applied or plan.leaving):
            leaders, admitted = self._supervisor.blocked_leaders, self._supervisor.admitted
            reachable = leaders.select_linked_peers(
                reachable, admitted, self._evidence.missing_links
            ) or leaders.select_connected_peers(reachable, admitted)
        keeps_layout = isinstance(outcome, Checkpoint) and self._checkpoints.keeps_layout
        has_new_acceptors = not all(member.is_intermittent for member in joins)
        if keeps_layout and not (has_new_acceptors or plan.applied or plan.leaving):
            reachable = self._restrict_to_layout(reachable)
        returned = reachable & self._find_returnable_servers()
        keeps_layout &= returned <= epoch.layout.placement.reachable  # or they would hold nothing
        # A server that leaves with this decision may be one of the keepers. The outcome may rely
        # on the open round's sum, which a majority of the servers has.
        if collect_indices(plan.applied) & epoch.registry.servers:
            is_needed = isinstance(outcome, Abort) or (result and epoch.ledger.has_recovered_batch)
            sums = tuple(s for s in sums if is_needed and s.round_number == epoch.round_number)
        reachable |= collect_indices(member for member in joins if not member.is_intermittent)
        voided_rounds = self._folds.restorer.voided_rounds
        if (
            isinstance(outcome, Abort)
            and outcome.drops_sum
            and self._folds.restorer.can_void_open_sum
        ):
            outcome = replace(outcome, drops_sum=False)
            voided_rounds += (epoch.round_number,)
        demoted = self._incumbents.select_demoted(epoch.layout, epoch.height)
        decision = Decision(
            *epoch.position,
            outcome,
            reachable,
            joins,
            plan.applied,
            proposed_unix_ms=round(1000 * self._clock.read_unix_time()),
            quorum_age_ms=round(1000 * self._supervisor.quorum_age_seconds),
            opened_unix_ms=read_final_unix_ms(self._disk, epoch.round_number - 1),
            is_rebalance_requested=isinstance(outcome, Checkpoint) and not keeps_layout,
            leaving=plan.leaving,
            stored=sums,
            accepted_removals=plan.accepted,
            join_nonces=nonces,
            key_orders=self._changes.key_orders,
            phones=self._changes.select_phone_changes(outcome, plan, fleet),
            incarnations=self._prover.list_incarnations(leader, is_recovery=False)
            + self._prover.list_joining_incarnations(joins, nonces),
            needs_confirmations=result is not None and epoch.registry.has_intermittent_peers,
            demoted=demoted & reachable,
            resets_codec=isinstance(outcome, Abort) and outcome.cause is AbortCause.LOST_LABELS,
            lost_rounds=self._folds.select_lost_rounds(self._supervisor.losses.list_lost_heights()),
            voided_sums=voided_rounds,
        )
        if result is not None:
            verdicts = judge_orders(
                self._history.keyring,
                epoch.registry,
                decision,
                self.versions.outdated_peers,
                self.versions.find_unpolled_peers(decision),
                self.task_switch.explain_delay(),
            )
            decision = replace(decision, order_verdicts=verdicts.encode_verdicts())
        # A round waits for an abort, and for the next one if peers fail during its transfer. So
        # corrections enlarge it only if the tally was too slow, which wrong rates can cause.
        is_urgent = isinstance(outcome, Abort) and outcome.cause is not AbortCause.TALLY_TIMEOUT
        uplinks = {} if is_urgent else self._supervisor.uplinks
        return Proposal(plan_rebalance(self._settings, epoch, decision, uplinks), labels)

    def _is_recovery_complete(self, ledger: Ledger) -> bool:
        """Return whether no vote of a released cell is left to be recovered, or to be stored."""
        if not ledger.released:
            return True
        is_polled = self.is_poll_complete and self._scan.is_complete
        is_polled &= self._scan.pass_time >= self._supervisor.closing_time
        return is_polled and not (ledger.has_recovered_batch or self._has_recoverable_votes())

    def _has_unpolled_server(self) -> bool:
        """Return whether the cells report a server whose released votes no poll has listed."""
        if not self._epoch.ledger.released or self._silent is None:
            return False
        return bool(self._silent & self._supervisor.reachable & self._epoch.registry.servers)

    def _has_recoverable_votes(self, excluded: PeerSet = NO_PEERS) -> bool:
        voters = self._released.find_recoverable_voters(self._evidence.inventory)
        return bool(voters - self._supervisor.admitted - excluded)

    def _find_resubmitting_voters(self, reachable: PeerSet) -> PeerSet:
        """Return those whose recovery waits until the cells have closed without their votes.

        A running voter sends its vote again, which then needs no sum on a majority of the servers.
        """
        is_closed = self._supervisor.phase is Phase.TALLYING
        return NO_PEERS if is_closed or has_server_majority(self._history, reachable) else reachable

    def _select_outcome(self, fleet: FleetState, ledger: Ledger) -> Abort | Checkpoint | None:
        if self._aborts.is_confirmed:
            return self._aborts.build_abort(ledger, fleet.reachable)
        servers = self._returned.peers | (self._prover.wiped & self._epoch.registry.servers)
        resubmitting = self._find_resubmitting_voters(fleet.reachable)
        if (checkpoint := self._supervisor.build_checkpoint(servers)) is not None:
            recovered = self._released.build_batches(
                fleet.evidence.inventory, checkpoint.batch.voters | resubmitting
            )
            return replace(checkpoint, recovered=recovered)
        if (abort := self._aborts.find_abort(fleet)) is not None:
            self._aborts.confirm_abort(abort, fleet)
        else:
            self._checkpoints.check_causes(fleet, self._has_recoverable_votes(resubmitting))
        return None

    def _restrict_to_layout(self, responders: PeerSet) -> PeerSet:
        """Return the layout's peers among `responders`, and as few others as a height needs."""
        peers = self._epoch.layout.reachable | self._find_returnable_servers()
        peers = responders & (peers - self._supervisor.unreachable)
        return self._supervisor.blocked_leaders.extend_to_quorum(peers, responders)

    def _find_returnable_servers(self) -> PeerSet:
        """Return the absent servers that a periodic checkpoint lists again, if they answer.

        An abort may have left one out for its partial links. It waits longer after each abort.
        """
        epoch = self._epoch
        if not self._checkpoints.is_periodic:
            return NO_PEERS
        servers = epoch.registry.servers & epoch.layout.absent
        if epoch.attempt > 1 and epoch.height - epoch.attempt_height < 2**epoch.attempt:
            servers &= self._history.get_decision(epoch.attempt_height - 1).reachable
        return servers

    def describe_fleet(self, leader: Leader, reachable: PeerSet) -> FleetState:
        has_enough_votes, evidence = self._supervisor.has_enough_votes, self._evidence
        if self._scan.is_partial:  # a leaving server may have a released vote of another window
            evidence = replace(evidence, taking_over=leader.promised.members)
        is_waiting = self._supervisor.phase is Phase.AWAITING_STRAGGLERS
        return FleetState(
            reachable,
            leader.promised,
            evidence,
            has_enough_votes=has_enough_votes,
            sufficient_voters=self._supervisor.admitted if is_waiting else NO_PEERS,
        )
