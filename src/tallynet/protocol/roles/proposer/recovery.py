"""Carries out the operator's `RecoveryOrder`, the only way on for a network without a quorum.

The proposer runs an ordinary ballot among the acceptors that the order does not name as lost, and
every one of them counts, whatever became of its disk. It adopts any proposal that they have
accepted. What only a lost peer or a lost disk knew of this or a later height is given up.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.consensus.acceptor import AcceptorState
from tallynet.consensus.leader import Leader
from tallynet.consensus.messages import Ballot, Incarnations
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import QuorumRule, RecoveryRule, count_decision_quorum
from tallynet.formatting import format_count
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.decision import (
    BOOTSTRAP_HEIGHT,
    Abort,
    AbortCause,
    Bootstrap,
    Decision,
)
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.records.ledger import release_batches

RECOVERY_REASON = "the operator has recovered the network without a quorum"
QUORUM_REFUSAL = "the network has a quorum"
MAX_LISTED_PEER_COUNT = 20
# The counter of a recovery's ballot is a multiple of it, so that other proposers can yield. That
# affects only speed, and needs no field that release 0.3.0 would refuse.
COUNTER_STEP = 2**16


@dataclass(frozen=True)
class RecoveryPlan:
    """The verified content of an order."""

    lost_peers: PeerSet
    removals: tuple[Removal, ...]
    key_orders: KeyOrders  # those that the chain lacks; the removals are verified after them
    # Called when a ballot of this plan proposes a decision, also an adopted one.
    report_proposal: Callable[[], None] = field(default=lambda: None, compare=False)


class Recovery:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._outbox = environment.outbox
        self._settings = epoch.settings
        self._epoch = epoch
        self._plan: RecoveryPlan | None = None
        self._expiry = -math.inf
        self._observed_ballots: tuple[Ballot, Ballot] | None = None  # promised and accepted
        self._observation_time = -math.inf  # of their last change
        self.rule: QuorumRule = epoch.layout.fleet_rule
        self.obstacle = ""  # according to the last complete poll

    @property
    def is_active(self) -> bool:
        """An order ends soon after its client has stopped repeating it."""
        return self._clock.now < self._expiry

    def submit_plan(self, plan: RecoveryPlan) -> bool:
        """Return whether it is new."""
        if is_new := plan != self._plan or not self.is_active:
            fleet_rule = self._epoch.layout.fleet_rule
            members = fleet_rule.members - plan.lost_peers
            quorum = count_decision_quorum(len(members), self._settings.quorum_percent)
            self.rule = RecoveryRule(members, 0, quorum, servers=fleet_rule.servers & members)
            self._plan, self.obstacle = plan, ""
        self._expiry = self._clock.now + self._timing.ping_interval_seconds
        return is_new

    def is_running_elsewhere(self, state: AcceptorState) -> bool:
        """Return whether this peer's acceptor has recently answered the ballot of a recovery."""
        if state.promised.counter == 0 or state.promised.counter % COUNTER_STEP:
            return False
        if (ballots := (state.promised, state.log.ballot)) != self._observed_ballots:
            self._observed_ballots, self._observation_time = ballots, self._clock.now
        return self._clock.now < self._observation_time + self._timing.job_timeout_seconds

    def check_poll(self, leader: Leader, unreachable: PeerSet, history_source: int | None) -> bool:
        """Return whether the order applies after the complete poll of `leader`."""
        assert self._plan is not None
        replied, rule = leader.promised.members, self.rule
        fleet_rule = self._epoch.layout.fleet_rule
        has_quorum = fleet_rule.is_quorum(leader.promised, unreachable)
        if has_quorum and leader.select_log(fleet_rule) is not None:
            self.obstacle = QUORUM_REFUSAL
        elif running := replied & self._plan.lost_peers:
            self.obstacle = f"these peers are named as lost, but answer: {_list_peers(running)}"
        elif silent := rule.servers - replied:
            self.obstacle = f"these servers do not answer: {_list_peers(silent)}"
        elif history_source is not None:
            self.obstacle = describe_history_source(history_source)
        elif len(replied) < rule.minimum_count:
            self.obstacle = (
                f"{format_count(len(replied), 'peer')} of {len(rule.members):,} answer; expected "
                f"{rule.minimum_count:,}. These do not: {_list_peers(rule.members - replied)}"
            )
        else:
            self.obstacle = ""
        self._outbox.notify_progress()
        return not self.obstacle

    def report_proposal(self) -> None:
        assert self._plan is not None
        self._plan.report_proposal()

    def build_decision(self, reachable: PeerSet, incarnations: Incarnations) -> Decision:
        assert self._plan is not None
        is_bootstrap = self._epoch.height == BOOTSTRAP_HEIGHT
        released = release_batches(self._epoch.ledger)
        abort = Abort(RECOVERY_REASON, AbortCause.RECOVERY, released=released)
        return Decision(
            *self._epoch.position,
            Bootstrap() if is_bootstrap else abort,
            reachable,
            removals=self._plan.removals,
            proposed_unix_ms=round(1000 * self._clock.read_unix_time()),
            key_orders=self._plan.key_orders,
            incarnations=incarnations,
            is_recovery=True,
        )


def describe_history_source(peer: int) -> str:
    return f"peer {peer} has later decisions, which the survivors are still fetching"


def _list_peers(peers: PeerSet) -> str:
    indices = list(peers)
    suffix = ", ..." if len(indices) > MAX_LISTED_PEER_COUNT else ""
    return ", ".join(map(str, indices[:MAX_LISTED_PEER_COUNT])) + suffix
