"""The proposer runs the ballots that end a height with one decision.

It *polls* the fleet with phase 1: a quorum that has accepted nothing proves that the height is
undecided, and the answers show which peers are reachable. Until it proposes, it repeats one ballot.
Acceptors have already promised that one, so such a poll writes nothing, and delays no decision.
"""

import math
from random import Random

from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Ballot, Log, Request
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import RecoveryRule, Responders, count_decision_quorum
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.election import Priority
from tallynet.protocol.messages.history import Decided, FreshnessRequest
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.messages.monitoring import VersionsRequest
from tallynet.protocol.messages.relay import CHOSEN_POLL_NUMBER, RelayReply
from tallynet.protocol.messages.reports import CellReport, RouteRefused
from tallynet.protocol.records.decision import (
    Final,
    Proposal,
    decode_proposal,
    encode_proposal,
)
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.acceptors import FleetAcceptor
from tallynet.protocol.replication.ballots import Ballots
from tallynet.protocol.replication.election import Election
from tallynet.protocol.roles.proposer.close_requester import CloseRequester
from tallynet.protocol.roles.proposer.decision_builder import DecisionBuilder
from tallynet.protocol.roles.proposer.fold_policy import FoldPolicy
from tallynet.protocol.roles.proposer.freshness_prover import FreshnessProver
from tallynet.protocol.roles.proposer.missed_inventories import MissedInventories
from tallynet.protocol.roles.proposer.progress_describer import ProgressDescriber
from tallynet.protocol.roles.proposer.rebalance import plan_rebalance
from tallynet.protocol.roles.proposer.recovery import COUNTER_STEP, Recovery, RecoveryPlan
from tallynet.protocol.roles.proposer.returned_servers import ReturnedServers
from tallynet.protocol.roles.proposer.stable_polls import StablePolls
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.roles.proposer.tally_demand import TallyDemand
from tallynet.protocol.services.membership.pending_changes import PendingChanges
from tallynet.protocol.services.membership.removal_policy import collect_indices
from tallynet.protocol.services.routing.chunked_request import compute_chunk_wait
from tallynet.protocol.services.routing.relay import Relay
from tallynet.protocol.services.routing.router import Router
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.tallying.height_states import HeightState

# Fewer of the registered peers leave or return in every round of a live fleet.
MASS_FAULT_PERCENT = 10


class Proposer:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        height_state: HeightState,
        acceptor: FleetAcceptor,
        election: Election,
        relay: Relay,
        router: Router,
        history: History,
        released: ReleasedVotes,
        changes: PendingChanges,
        returned: ReturnedServers,
        folds: FoldDriver,
        missed_inventories: MissedInventories,
        tally_timeout_seconds: float,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = height_state.epoch.settings
        self._timing = environment.identity.timing
        self.supervisor = Supervisor(
            environment, detector, disk, history, height_state, router, tally_timeout_seconds
        )
        self._epoch = height_state.epoch
        self._acceptor = acceptor
        self._relay = relay
        self._child_level = router.top_level - 1
        self._changes = changes
        self._returned = returned
        self._folds = folds
        self._fold_policy = FoldPolicy(history)
        self.election = election
        self._router = router
        self._prover = FreshnessProver(environment, self._epoch)
        self._recovery = Recovery(environment, self._epoch)
        self._polls = polls = StablePolls(self._clock)
        self._builder = DecisionBuilder(
            environment,
            disk,
            history,
            self.supervisor,
            released,
            changes,
            returned,
            folds,
            self._fold_policy,
            self._prover,
            polls,
            missed_inventories,
        )
        self.describer = ProgressDescriber(environment, self._epoch, router, self.supervisor)
        self._close_requests = CloseRequester(
            environment, detector, self._epoch.height, router, self.supervisor, self.describer
        )
        self._tally_demand = TallyDemand(environment, detector, height_state, self.supervisor)
        self._ballot: Ballot | None = None  # while nothing is proposed in it, and none is higher
        self._poll: Leader | None = None  # until it has a quorum; it then replaces `_leader`
        self._poll_number = 0
        self._reported_log = Log()  # the newest that a promise has carried
        self._leader: Leader | None = None  # it has completed phase 1
        self._ballots = Ballots(environment, random, lambda: self._timing.retry_delay_seconds)
        self._request_time = -math.inf  # of the last broadcast
        self._is_blocked = False
        self._mass_count = compute_fraction(len(self._epoch.registry.acceptors), MASS_FAULT_PERCENT)
        self._shared_suspicions = NO_PEERS  # with any broadcast so far
        self._reported_as_lost = NO_PEERS  # by the cells, before the last broadcast
        self._refuted = NO_PEERS  # those that have answered a request after such a report
        self._has_quorum = True  # according to the cells' reports, at the last check
        self._accept_number = 0  # the poll number of the last Accept
        self._has_result = False  # whether a prepared ballot has had the tally to propose

    @property
    def ballots(self) -> Ballots:
        return self._ballots

    @property
    def changes(self) -> PendingChanges:
        return self._changes

    @property
    def lacks_inventory(self) -> bool:
        return self._builder.lacks_inventory

    def find_recoverable_voters(self) -> PeerSet | None:
        return self._builder.find_recoverable_voters()

    def get_priority(self) -> Priority:
        if self._is_blocked or (self._poll or self._leader) is None:
            return Priority.NONE
        if self._leader.entries if self._leader else self._has_value():
            return Priority.PROPOSING
        return Priority.NONE if self._builder.is_poll_complete else Priority.POLLING

    def estimate_rival_delay(self) -> float:
        """The sender of large labels sends them again to each substitute of a lost relay."""
        timing = self._timing
        seconds = compute_chunk_wait(timing.initial_hedge_timeout_seconds, self._relay.tail_count)
        return min(seconds, timing.ping_interval_seconds)

    def list_followers(self) -> list[int]:
        return self._router.list_top_senders()

    def handle_rival_exit(self) -> None:
        """The requests to the cells are repeated anyway."""

    def warm_up(self) -> None:
        """Run phase 1 before the first vote arrives."""
        first = next(self.election.iterate_candidates())
        if first == self._index and not (self._poll or self._leader):
            self._start_poll()

    def handle_report(self, sender: int, report: CellReport) -> None:
        self.supervisor.handle_report(report)
        if not report.is_answer:
            self._take_role(sender)
            self._refuse_if_blocked(sender, report.cells)
        if report.cells - report.waiting_cells:
            self._clock.schedule_check(self._clock.now)

    def handle_freshness_request(self, sender: int, request: FreshnessRequest) -> None:
        self._prover.requests.add_request(sender, request)
        self._take_role(sender)
        self._clock.schedule_check(self._ballots.start_time)
        self._refuse_if_blocked(sender, NO_PEERS)

    def handle_change_request(self, sender: int, request: ChangeRequest) -> None:
        self._changes.handle_request(sender, request)
        self._take_role(sender)

    def handle_versions_request(self, sender: int, _: VersionsRequest) -> None:
        self._builder.versions.add_request(sender)
        self._take_role(sender)

    def submit_recovery(self, plan: RecoveryPlan) -> str:
        """Return what keeps the order from taking effect, or "" if nothing is known to."""
        if self._recovery.submit_plan(plan):
            self._abandon_ballot()
            self._ballots.reset_backoff()
            self._ballots.delay_poll()
        return self._recovery.obstacle

    def check_timeouts(self) -> None:
        self._prover.requests.discard_expired()
        if self._recovery.is_active:
            self._clock.schedule_tick()
            is_idle = not (self._poll or self._leader or self._is_proposal_spreading())
            if is_idle and self._clock.check_deadline(self._ballots.start_time):
                self._start_poll()
            return
        has_work = (
            self._prover.has_work or self._changes or self._returned.peers or self._folds.has_work
        )
        has_work = has_work or self.supervisor.losses.has_reports or self.election.is_elected
        if not (self.supervisor.is_voting or has_work or self._builder.versions.has_requests):
            return
        self._clock.schedule_tick()
        if self._folds.is_stalled:  # without votes, no cell addresses a backup of the proposer
            self.election.record_own_request()
        if not self.election.should_lead():
            self._leader = self._poll = None  # requests are repeated to the peer that does lead
            self._is_blocked = False
            return
        self.supervisor.check_timeouts()
        if self.supervisor.is_voting:
            self._close_requests.send_requests()
            self._tally_demand.check_timeouts()
        if self._fold_policy.is_fold_due(self.supervisor.unreachable):
            self._folds.demand_open_sum()
        self._folds.check_timeouts(may_rebuild=not self.supervisor.is_urgent)
        self._renew_ballot()
        leader = self._leader
        if leader is not None and not leader.entries:
            if self._builder.is_poll_complete and self._changes.removal_time <= self._request_time:
                fleet = self._builder.describe_fleet(leader, leader.promised.members)
                self._changes.answer_removals(fleet, self._child_level)
            self._propose_decision(leader)
        if self._is_proposal_spreading():
            return
        if self._needs_poll() and self._clock.check_deadline(self._ballots.start_time):
            self._start_poll()

    def _is_proposal_spreading(self) -> bool:
        """The sender of large labels answers pings late, and a new ballot would waste them."""
        timing, relay = self._timing, self._relay
        seconds = compute_chunk_wait(timing.initial_hedge_timeout_seconds, relay.tail_count)
        is_timely = relay.delivery_seconds < min(seconds, timing.ping_timeout_seconds)
        return is_timely or relay.is_proposer_sending()

    def _renew_ballot(self) -> None:
        """Repeat phase 1 after a partition, in which the other side has started higher ballots.

        A proposal would otherwise find that out only after its labels have been sent.
        """
        had_quorum, self._has_quorum = self._has_quorum, self.supervisor.is_quorum_reachable
        if had_quorum and not self._has_quorum and self._leader and not self._leader.entries:
            self._abandon_ballot()

    def _refuse_if_blocked(self, sender: int, cells: PeerSet) -> None:
        if self._is_blocked:
            refusal = RouteRefused(self._epoch.height, self._child_level, cells, self._index)
            self._outbox.send_message(sender, refusal)

    def _take_role(self, sender: int) -> None:
        self.election.add_request(sender)
        self._clock.schedule_tick()

    def _needs_poll(self) -> bool:
        if self._poll is not None:
            # Without the cells' suspicions, each level of the tree waits for its own timeouts.
            new_count = len(self.supervisor.unreachable - self._refuted - self._shared_suspicions)
            return not self._is_blocked and new_count >= self._mass_count
        if self._leader is None:
            return True
        if self.supervisor.delays_votes and self._builder.is_poll_complete:
            return False  # the checkpoint needs a complete poll, and a silent peer delays one
        is_due = bool(self._prover.requests) or self._polls.is_running
        is_due |= self._changes.removal_time > self._request_time or self._builder.needs_inventory(
            self._leader, self._request_time
        )
        is_due |= self._builder.versions.needs_poll
        is_due |= self._builder.task_switch.needs_poll(self._request_time)
        # A removal that the last poll refused may be acceptable by now.
        poll_age = self._clock.now - self._ballots.start_time
        # The peers that a heal brings back may have promised a higher ballot.
        if poll_age >= self._timing.retry_delay_seconds:
            is_due |= self.supervisor.returned_count >= self._mass_count
            is_due |= self.supervisor.losses.needs_poll
        if poll_age >= self._timing.max_retry_delay_seconds:
            is_due |= bool(self._changes) or self.supervisor.needs_poll
        # A proof of freshness needs only a quorum, and silent peers delay the rest by seconds.
        is_settled = self._builder.is_poll_complete or not self._builder.needs_complete_poll
        return is_settled and not self._leader.entries and is_due

    def _has_value(self) -> bool:
        """Return whether phase 1 is all that this peer lacks for a proposal."""
        return bool(self._acceptor.state.log.entries) or self.supervisor.has_tally

    def _request_ballot(self, promised: Ballot) -> Ballot | None:
        if self._recovery.is_active:
            return self._ballots.create_ballot(promised, COUNTER_STEP)
        if self._is_blocked and self._recovery.is_running_elsewhere(self._acceptor.state):
            return None  # a recovery needs every server, so one higher ballot would defeat it
        return self.election.request_ballot(self._ballots, promised, self._has_value())

    def _start_poll(self) -> None:
        state = self._acceptor.state
        if (
            self._ballot is None
            or self._ballot == state.log.ballot
            or self._ballot < state.promised
        ):
            if (ballot := self._request_ballot(state.promised)) is None:
                return
            self._ballot, self._leader = ballot, None
        self._ballots.delay_poll()
        rule = self._recovery.rule if self._recovery.is_active else self._epoch.layout.fleet_rule
        # Without a quorum, each poll would bring the labels of a proposal that this peer lacks.
        is_newer = state.log.ballot < self._reported_log.ballot < self._ballot
        is_known = is_newer and not self._recovery.is_active
        self._poll = Leader(self._ballot, rule, self._reported_log if is_known else state.log)
        self._poll_number += 1
        self._broadcast_request(self._builder.start_poll(self._poll.prepare), self._poll_number)

    def _broadcast_accept(self, leader: Leader, poll_number: int = 0) -> None:
        self._ballot = self._poll = None  # a ballot has one proposal
        self._accept_number = poll_number
        if self.supervisor.returned_count >= max(MIN_SILENT_COUNT, self._mass_count):
            self._relay.reset_fallbacks()
        self._broadcast_request(leader.build_accept(0), poll_number)

    def _broadcast_request(self, request: Request, poll_number: int) -> None:
        self._request_time, self._reported_as_lost = self._clock.now, self.supervisor.unreachable
        # The cells' suspicions save timeouts, but a wrong one must not block every ballot.
        is_unshared = self._is_blocked or self._recovery.is_active
        suspicions = NO_PEERS if is_unshared else self.supervisor.unreachable - self._refuted
        self._shared_suspicions |= suspicions
        self._relay.start_broadcast(request, suspicions, self._handle_reply, poll_number)

    def _handle_reply(self, message: RelayReply) -> None:
        leader = self._poll or self._leader
        if leader is None or message.reply.ballot != leader.ballot:
            return
        expected = (True, self._accept_number) if leader.entries else (False, self._poll_number)
        if (message.is_accept, message.poll_number) != expected:
            return
        if not all(len(log.entries) == 1 and log.entries[0] for log in message.reply.newer_logs):
            raise RemoteProtocolError("an accepted log of the fleet must have exactly one proposal")
        logs = (self._reported_log, *message.reply.newer_logs)
        self._reported_log = max(logs, key=lambda log: log.version)
        self._refuted |= self._reported_as_lost & message.reply.responders.members
        was_prepared = leader.is_prepared
        leader.handle_reply(message.reply)
        if isinstance(leader.rule, RecoveryRule) and not (was_prepared or leader.higher_ballot):
            if message.is_complete:
                self._propose_recovery(leader, message.unreachable, message.evidence.history_source)
            return
        leader.check_quorums(message.unreachable)
        if leader.is_prepared:
            if not was_prepared:
                self.election.handle_quorum(leader.ballot)
            self._leader, self._poll, self._is_blocked = leader, None, False
            self._builder.set_evidence(message.evidence)
        if leader.commit_length and self._can_announce(leader.entries[0], message):
            self._announce_decision(leader.entries[0])
        elif leader.commit_length and self._accept_number != CHOSEN_POLL_NUMBER:
            self._broadcast_accept(leader, CHOSEN_POLL_NUMBER)
        elif leader.higher_ballot is not None and not self._is_accept_in_progress(message):
            self._outbox.count_mark(Mark.PROPOSER_PREEMPTED)
            phase_seconds = self._clock.now - self._request_time
            needs_backoff = self.election.needs_backoff and not self._recovery.is_active
            self._ballots.handle_preemption(leader.higher_ballot, needs_backoff, phase_seconds)
            self._ballot = None
            self._abandon_ballot()
        elif message.is_complete and (message.is_accept or not leader.is_prepared):
            self._is_blocked = True
            self.election.handle_missing_quorum()
            self._polls.reset_timeout()
            self._record_poll(has_quorum=False)
            self._describe_missing_quorum(leader, message)
            self._ballots.delay_ballot()
            self._abandon_ballot()
        elif leader.is_prepared and not was_prepared and leader.entries:
            self._outbox.count_mark(Mark.DECISION_ADOPTED)
            self._broadcast_accept(leader)
        elif leader.is_prepared and not leader.entries:
            self._handle_poll_quorum(leader.promised, message.is_complete)

    def _can_announce(self, entry: bytes, message: RelayReply) -> bool:
        """A decision that removes acceptors waits until a quorum of the others has it as chosen.

        Once it is announced, the operator may discard the quorum from which it could be learned.
        """
        if (remaining := self._find_remaining_acceptors(entry)) == self._epoch.registry.acceptors:
            return True
        quorum = count_decision_quorum(len(remaining), self._settings.quorum_percent)
        informed = message.reply.responders.members & remaining
        return message.poll_number == CHOSEN_POLL_NUMBER and len(informed) >= quorum

    def _find_remaining_acceptors(self, entry: bytes) -> PeerSet:
        removals = decode_proposal(entry).decision.removals
        return self._epoch.registry.acceptors - collect_indices(removals)

    def _describe_missing_quorum(self, leader: Leader, message: RelayReply) -> None:
        if leader.commit_length:
            remaining = self._find_remaining_acceptors(leader.entries[0])
            self.describer.describe_chosen_removal(message.reply.responders.members, remaining)
        else:
            responders = leader.promised - message.unreachable
            self.describer.describe_responders(responders, leader.has_conflict)

    def _propose_recovery(self, leader: Leader, unreachable: PeerSet, source: int | None) -> None:
        if self._recovery.is_active and self._recovery.check_poll(leader, unreachable, source):
            leader.check_quorums(unreachable)
        if not leader.is_prepared:
            self._abandon_ballot()
            return
        self._leader = leader
        if not leader.entries:
            incarnations = self._prover.list_incarnations(leader, is_recovery=True)
            decision = self._recovery.build_decision(leader.promised.members, incarnations)
            decision = plan_rebalance(self._settings, self._epoch, decision, {})
            leader.append_entry(encode_proposal(Proposal(decision)))
        self._recovery.report_proposal()
        self._broadcast_accept(leader)

    def _handle_poll_quorum(self, responders: Responders, is_complete: bool) -> None:
        self._record_poll(has_quorum=True)
        self._builder.handle_poll_quorum(responders, is_complete)
        self._clock.schedule_check(self._clock.now)

    def _is_accept_in_progress(self, reply: RelayReply) -> bool:
        """An Accept is costly to repeat, and can be chosen although some acceptors refuse it."""
        is_recent = self._clock.now < self._request_time + self._timing.job_timeout_seconds
        return reply.is_accept and is_recent and not (reply.is_complete or self._recovery.is_active)

    def _abandon_ballot(self) -> None:
        self._leader = self._poll = None
        self._clock.schedule_tick()

    def _record_poll(self, has_quorum: bool) -> None:
        self.describer.clear_quorum_reason()
        self._tally_demand.record_poll(has_quorum)

    def _propose_decision(self, leader: Leader) -> None:
        if (proposal := self._builder.build_proposal(leader)) is None:
            return
        if isinstance(proposal.decision.outcome, Final):
            had_result, self._has_result = self._has_result, True
            if not had_result and leader.ballot < self._acceptor.state.promised:
                # The ballot of the warm-up is superseded. Its Accept would be refused, and the
                # backoff after that could outlast the competitor's abort timeout.
                self._abandon_ballot()
                return
        leader.append_entry(encode_proposal(proposal))
        self._broadcast_accept(leader)

    def _announce_decision(self, entry: bytes) -> None:
        self._leader = None
        self._acceptor.verify_entry(entry)
        decision_hash = decode_proposal(entry).decision.compute_hash()
        self._outbox.send_message(self._index, Decided(self._epoch.height + 1, decision_hash))
