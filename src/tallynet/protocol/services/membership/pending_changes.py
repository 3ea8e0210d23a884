"""The proposer's choice of the joins and removals that a decision can make without harm."""

import bisect
import math
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.formatting import format_count
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.membership import ChangeRequest, RemovalReply
from tallynet.protocol.placement.layout import build_fleet_rule
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.registry import Registry

# A certificate has about 130 bytes, and a relay node sends each decision to 6 peers or more.
MAX_JOINS_PER_DECISION = 1_000
# In a large fleet some process has always just started, and not yet examined its rounds. One peer
# in this many may therefore still be taking over when the leaving peers are removed.
PEERS_PER_UNFINISHED_HANDOVER = 1_000


class FleetState(NamedTuple):
    """What the proposer knows of the registered peers. Its last poll has all but `reachable`."""

    reachable: PeerSet
    responders: Responders
    lacking_labels: PeerSet
    taking_over: PeerSet


class Changes(NamedTuple):
    joins: tuple[Member, ...]
    join_nonces: tuple[int, ...]
    removals: tuple[Removal, ...]
    leaving: PeerSet


class _Join(NamedTuple):
    member: Member
    nonce: int
    forwarder: int
    expiry: float


class PendingChanges:
    """The changes that were requested in one attempt. Each expires unless it is repeated.

    A *forwarder* is a child of the proposer in the router's tree.
    """

    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self.start_time = math.inf
        self.removal_time = -math.inf  # of the last change to the requested removals
        self.key_orders: tuple[KeyOrder, ...] = ()  # a decision always applies them
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._height = epoch.height
        self._registry = epoch.registry
        self._leaving = epoch.layout.leaving
        self._joins: dict[int, _Join] = {}
        self._removals: dict[int, tuple[list[Removal], float]] = {}  # by forwarder, with expiry
        self._unanswered: dict[int, PeerSet] = {}  # by forwarder: the peers to remove
        self._expiry = -math.inf  # of the last change

    def __bool__(self) -> bool:
        return self._clock.now < self._expiry and bool(
            self._joins or self._removals or self.key_orders
        )

    def handle_request(self, forwarder: int, request: ChangeRequest) -> None:
        """The request replaces the changes that `forwarder` has requested before."""
        now, registry = self._clock.now, self._registry
        if not self:
            self.start_time, self._joins, self._removals = now, {}, {}
        self.start_time = min(self.start_time, now - request.age_seconds)
        expiry = now + self._timing.demand_lease_seconds
        self.key_orders = max(self.key_orders, request.key_orders, key=len)
        if request.joins or request.removals or request.key_orders:
            self._expiry = expiry
        self._joins = {i: join for i, join in self._joins.items() if join.forwarder != forwarder}
        for member in request.joins:
            if registry.is_unused_index(member.index):
                nonce = request.nonces.get(member.index, 0)
                self._joins[member.index] = _Join(member, nonce, forwarder, expiry)
        previous_removals, _ = self._removals.pop(forwarder, ([], 0))
        removals = [
            removal
            for removal in request.removals
            if not (removal.index in registry.removed or registry.names_other_key(removal))
        ]
        if removals:
            self._removals[forwarder] = (removals, expiry)
            self._unanswered[forwarder] = PeerSet.from_indices(r.index for r in request.removals)
            if removals != previous_removals:
                self.removal_time = now

    def answer_removals(self, fleet: FleetState, child_level: int) -> None:
        """`fleet` is from a poll that began after `removal_time`."""
        if not self._unanswered:
            return
        changes, removals = self.select_changes(fleet), self._collect_removals().values()
        refusal = self._find_refusal(self._registry.apply_changes(changes.joins, removals), fleet)
        if len(changes.removals) == len(removals):
            verdict = (False, "the next decision applies the batch")
        else:
            verdict = (bool(refusal), refusal or "the other peers first copy labels and fragments")
        for forwarder, peers in self._unanswered.items():
            reply = RemovalReply(self._height, peers, *verdict, child_level)
            self._outbox.send_message(forwarder, reply)
        self._unanswered = {}

    def select_changes(self, fleet: FleetState) -> Changes:
        now, removals = self._clock.now, self._collect_removals()
        joins = self._limit_joins(
            [
                join
                for index, join in sorted(self._joins.items())
                if now < join.expiry and join.forwarder in fleet.reachable and index not in removals
            ][:MAX_JOINS_PER_DECISION],
            fleet,
        )
        members = tuple(join.member for join in joins)
        selected, leaving = self._select_removals(list(removals.values()), members, fleet)
        return Changes(members, tuple(join.nonce for join in joins), tuple(selected), leaving)

    def _collect_removals(self) -> dict[int, Removal]:
        batches = (batch for batch, expiry in self._removals.values() if self._clock.now < expiry)
        return dict(sorted({item.index: item for batch in batches for item in batch}.items()))

    def _limit_joins(self, joins: list[_Join], fleet: FleetState) -> list[_Join]:
        """Return as many as leave a quorum even if none of them ever answers, but at least one.

        One join adds a fresh acceptor and raises the quorum by at most one. So does every join in
        a network that needs all of its peers.
        """
        if not joins or self._settings.quorum_percent == 100:
            return joins
        responders = Responders(fleet.reachable, fleet.responders.restarted, fleet.responders.wiped)

        def costs_quorum(count: int) -> bool:
            members = (join.member for join in joins[:count])
            added = PeerSet.from_indices(m.index for m in members if not m.is_intermittent)
            rule = build_fleet_rule(self._settings, self._registry.acceptors | added)
            return not rule.is_quorum(responders, unreachable=rule.members)

        return joins[: max(1, bisect.bisect(range(1, len(joins) + 1), False, key=costs_quorum))]

    def _select_removals(
        self, removals: list[Removal], joins: tuple[Member, ...], fleet: FleetState
    ) -> tuple[list[Removal], PeerSet]:
        """Return the removals that take effect, and the peers that hand their data over first."""
        registry = self._registry
        if not removals:
            return [], NO_PEERS
        # These cost nothing, and would otherwise keep their devices from an answer.
        unregistered = [item for item in removals if item.index not in registry.members]
        after = registry.apply_changes(joins, removals)
        if self._find_refusal(after, fleet):
            self._outbox.count_mark(Mark.REMOVAL_REFUSED)
            return unregistered, NO_PEERS
        servers = _select_inbound(registry, fleet.reachable)
        # One that fails while it is leaving may return with data that no other peer has yet.
        leaving = (servers | self._leaving) - after.indices
        unfinished = (fleet.taking_over | (servers - fleet.responders.members)) & after.indices
        if leaving and (
            leaving - self._leaving
            or len(unfinished) > len(servers) // PEERS_PER_UNFINISHED_HANDOVER
        ):
            self._outbox.count_mark(Mark.REMOVAL_DEFERRED)
            removals = [item for item in removals if item.index not in leaving]
            after = registry.apply_changes(joins, removals)
        if self._find_refusal(after, fleet) or not _keeps_labels(after, fleet):
            self._outbox.count_mark(Mark.REMOVAL_DEFERRED)
            removals = unregistered
        return removals, leaving - PeerSet.from_indices(item.index for item in removals)

    def _find_refusal(self, registry: Registry, fleet: FleetState) -> str:
        """Return why `registry` would have no quorum, or "" if it would have one."""
        remaining = fleet.reachable & registry.acceptors
        if len(remaining) < (quorum := registry.compute_decision_quorum(self._settings)):
            peers = format_count(len(remaining), "reachable peer")
            return f"{peers} would remain, and the quorum would be {quorum:,}"
        if 2 * len(fleet.responders.wiped & registry.acceptors) > len(registry.acceptors):
            return "over half of the remaining peers have lost their disks"
        if not _select_inbound(registry, remaining):
            return "no reachable peer that accepts connections would remain"
        return ""


def _keeps_labels(registry: Registry, fleet: FleetState) -> bool:
    """Labels cannot be recomputed, so a peer that has them all stays until most servers do.

    Outbound-only peers do not count: a new peer cannot dial them.
    """
    with_labels = fleet.responders.members - fleet.lacking_labels
    servers = _select_inbound(registry, fleet.reachable)
    return with_labels <= registry.indices or 2 * len(with_labels & servers) > len(servers)


def _select_inbound(registry: Registry, peers: PeerSet) -> PeerSet:
    return peers & registry.indices & PeerSet.from_mask(registry.members.is_dialable)
