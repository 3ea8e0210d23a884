"""The proposer's choice of the joins and removals that a decision can make without harm."""

import bisect
import math
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.gateway import IdlePhones
from tallynet.protocol.messages.membership import ChangeRequest, RemovalReply
from tallynet.protocol.placement.layout import build_fleet_rule
from tallynet.protocol.records.decision import Final, Outcome
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.phone_changes import PhoneBatch, PhoneChanges, Registrations
from tallynet.protocol.services.membership.removal_policy import (
    FleetState,
    RemovalPlan,
    RemovalPolicy,
    collect_indices,
)
from tallynet.protocol.services.membership.requested_batches import (
    RequestedBatch,
    extract_batches,
    select_batches,
)

# A certificate has about 130 bytes, and a relay node sends each decision to 6 peers or more.
MAX_JOINS_PER_DECISION = 1_000
# A network with so many waiting phones has few servers, and fast ones. Each verifies them in 0.5 s.
MAX_PHONES_PER_DECISION = 4_000
URGENT_PHONE_COUNT = 1_000  # so many waiting phones get a checkpoint without the usual delay


class Changes(NamedTuple):
    joins: tuple[Member, ...]
    join_nonces: tuple[int, ...]
    removals: RemovalPlan


class _Join(NamedTuple):
    member: Member
    nonce: int
    forwarder: int
    expiry: float


def limit_join_count(members: Iterable[Member]) -> list[Member]:
    """Return the first peers and the first phones, as many as a decision takes."""
    remaining_counts, selected = [MAX_JOINS_PER_DECISION, MAX_PHONES_PER_DECISION], []
    for member in members:
        if remaining_counts[member.is_intermittent]:
            remaining_counts[member.is_intermittent] -= 1
            selected.append(member)
    return selected


def select_common_peers(sets: Iterable[PeerSet], minimum_count: int) -> PeerSet:
    """Return the peers that are in at least `minimum_count` of `sets`."""
    levels = [NO_PEERS] * minimum_count  # level i has the peers that are in over i sets so far
    for peers in sets:
        levels = [levels[0] | peers, *(high | (low & peers) for low, high in pairwise(levels))]
    return levels[-1]


def _must_keep_quorum(fleet: FleetState) -> bool:
    """A join that may never vote must not take the quorum from a round that has it."""
    return fleet.has_enough_votes and not fleet.is_final


def _is_awaiting_stragglers(fleet: FleetState) -> bool:
    return bool(fleet.sufficient_voters) and not fleet.is_final


class PendingChanges:
    """The changes that were requested at one height. Each expires unless it is repeated.

    The removals that an earlier decision has accepted need no request. A *forwarder* is a child of
    the proposer in the router's tree.
    """

    def __init__(self, environment: Environment, history: History, released: ReleasedVotes) -> None:
        epoch = history.epoch
        self._request_time = math.inf  # since when the requested changes have waited
        self.removal_time = -math.inf  # of the last change to the requested removals
        self.key_orders: tuple[KeyOrder, ...] = ()  # a decision always applies them
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = epoch.settings
        self._timing = environment.identity.timing
        self._height = epoch.height
        self._registry = epoch.registry
        self._leaving = epoch.layout.leaving
        self._accepted_peers = PeerSet.from_indices(history.keyring.accepted_removals)
        self._policy = RemovalPolicy(self._settings, history, released)
        self._accepted_time = math.inf  # since when the accepted removals have waited
        if history.keyring.accepted_removals and (
            environment.identity.index in epoch.layout.iterate_proposers(epoch.height)
        ):  # they wait for a slow round only once
            is_first = epoch.height == epoch.round_height
            self._accepted_time = self._clock.now if is_first else -math.inf
        self._joins: dict[int, _Join] = {}
        self.registrations: Registrations = {}
        self._phone_batch: PhoneBatch | None = None
        self._phone_count = 0  # of `_joins`
        self._keyring = history.keyring
        self._idle_phones: dict[int, PeerSet] = {}  # by listed server
        self._batches: dict[int, list[RequestedBatch]] = {}  # by forwarder
        self._removal_expiries: dict[int, float] = {}  # by forwarder
        self._unanswered: set[int] = set()  # forwarders
        self._expiry = -math.inf  # of the last change

    def __bool__(self) -> bool:
        return self._has_requests or self._accepted_time < math.inf

    @property
    def start_time(self) -> float:
        return min(self._accepted_time, self._request_time if self._has_requests else math.inf)

    @property
    def has_many_phones(self) -> bool:
        count = self._phone_count + len(self.registrations)
        return self._has_requests and (self._phone_batch is not None or count >= URGENT_PHONE_COUNT)

    @property
    def has_only_phones(self) -> bool:
        has_removals = self._removal_expiries or self._accepted_time < math.inf
        return not (has_removals or self.key_orders or len(self._joins) > self._phone_count)

    @property
    def _has_requests(self) -> bool:
        return self._clock.now < self._expiry and bool(
            self._joins
            or self._removal_expiries
            or self.key_orders
            or self.registrations
            or self._phone_batch
        )

    def handle_request(self, forwarder: int, request: ChangeRequest) -> None:
        """The request replaces the changes that `forwarder` has requested before."""
        now, registry = self._clock.now, self._registry
        batches = list(map(self._discard_void_removals, extract_batches(request)))
        if not self._has_requests:
            self._request_time, self._joins, self._removal_expiries = now, {}, {}
        self._request_time = min(self._request_time, now - request.age_seconds)
        expiry = now + self._timing.demand_lease_seconds
        self.key_orders = max(self.key_orders, request.key_orders, key=len)
        for index, key in request.registrations.items():
            has_capacity = len(self.registrations) < MAX_PHONES_PER_DECISION
            is_new = has_capacity and index not in self.registrations
            if is_new and registry.accepts_registration(index, key):
                self.registrations[index] = key
        if request.phone_batch is not None and registry.accepts_batch(request.phone_batch):
            self._phone_batch = request.phone_batch
        has_phones = request.registrations or request.phone_batch
        if request.joins or batches or request.key_orders or has_phones:
            self._expiry = expiry
        self._joins = {i: join for i, join in self._joins.items() if join.forwarder != forwarder}
        for member in request.joins:
            if registry.is_unused_index(member.index):
                nonce = request.nonces.get(member.index, 0)
                self._joins[member.index] = _Join(member, nonce, forwarder, expiry)
        self._phone_count = sum(join.member.is_intermittent for join in self._joins.values())
        previous_batches = self._batches.get(forwarder) if self._is_current(forwarder) else None
        self._removal_expiries.pop(forwarder, None)
        if any(batch.removals or batch.peers & self._accepted_peers for batch in batches):
            self._batches[forwarder], self._removal_expiries[forwarder] = batches, expiry
            self._unanswered.add(forwarder)
            if batches != previous_batches:
                self.removal_time = now

    def handle_idle_phones(self, sender: int, report: IdlePhones) -> None:
        if sender in self._keyring.listed_servers:
            self._idle_phones[sender] = report.phones

    def select_phone_changes(
        self, outcome: Outcome, removals: RemovalPlan, fleet: FleetState
    ) -> PhoneChanges | None:
        """Expiries wait for the operator's removals, with which they share one limit."""
        expired = NO_PEERS
        has_removals = removals.applied or removals.accepted or self._accepted_peers
        if isinstance(outcome, Final) and self._idle_phones and not has_removals:
            quorum = self._keyring.server_lists[-1].content.quorum
            idle = select_common_peers(self._idle_phones.values(), quorum) & self._registry.phones
            idle -= outcome.participants | PeerSet.from_indices(self.registrations)
            expired = idle and self._policy.limit_expiries(idle, fleet)
        if expired:
            self._outbox.count_mark(Mark.PHONES_EXPIRED)
        registrations = self.select_registrations(fleet)
        batch = None if _must_keep_quorum(fleet) else self._phone_batch
        has_changes = registrations or expired or batch
        return PhoneChanges(registrations, expired, batch) if has_changes else None

    def select_registrations(self, fleet: FleetState) -> Registrations:
        return {} if _is_awaiting_stragglers(fleet) else dict(sorted(self.registrations.items()))

    def answer_removals(self, fleet: FleetState, child_level: int) -> None:
        """`fleet` is from a poll that began after `removal_time`."""
        if not self._unanswered:
            return
        plan = self._plan_changes(fleet, self._list_batches()).removals
        applied = collect_indices(plan.applied)
        for forwarder in sorted(self._unanswered):
            for batch in dict.fromkeys(item.peers for item in self._batches[forwarder]):
                verdict, reason = plan.verdict
                if batch in plan.refusals:
                    verdict, reason = "refused", plan.refusals[batch]
                elif batch <= applied:
                    verdict, reason = "accepted", "the next decision applies the batch"
                reply = RemovalReply(self._height, batch, verdict, reason, child_level)
                self._outbox.send_message(forwarder, reply)
        self._unanswered = set()

    def select_changes(self, fleet: FleetState) -> Changes:
        """The removal of a voter could take the quorum from a round that has it."""
        changes = self._plan_changes(fleet, [b for b in self._list_batches() if not b.is_dry_run])
        is_voter_removed = collect_indices(changes.removals.applied) & fleet.sufficient_voters
        if _is_awaiting_stragglers(fleet) and is_voter_removed:
            return Changes((), (), RemovalPlan(leaving=self._leaving))
        return changes

    def _list_batches(self) -> list[RequestedBatch]:
        """A forwarder keeps its position, so that its batches keep their priority."""
        batches = select_batches(
            batch for f, items in self._batches.items() if self._is_current(f) for batch in items
        )
        return sorted(batches, key=lambda batch: batch.is_dry_run)

    def _plan_changes(self, fleet: FleetState, batches: list[RequestedBatch]) -> Changes:
        now, removals = self._clock.now, {r.index for batch in batches for r in batch.removals}
        imported = NO_PEERS if self._phone_batch is None else self._phone_batch.indices
        candidates = limit_join_count(
            join.member
            for index, join in sorted(self._joins.items())
            if now < join.expiry
            and join.forwarder in fleet.reachable
            and not (index in removals or index in imported)
            and (join.member.is_dialable or not _must_keep_quorum(fleet))
            and not _is_awaiting_stragglers(fleet)
        )
        joins = self._limit_joins([self._joins[member.index] for member in candidates], fleet)
        members = tuple(join.member for join in joins)
        plan = self._policy.plan_removals(batches, members, fleet)
        if plan.refusals:
            self._outbox.count_mark(Mark.REMOVAL_REFUSED)
        if plan.accepted or plan.leaving:
            self._outbox.count_mark(Mark.REMOVAL_DEFERRED)
        return Changes(members, tuple(join.nonce for join in joins), plan)

    def _is_current(self, forwarder: int) -> bool:
        return self._clock.now < self._removal_expiries.get(forwarder, -math.inf)

    def _discard_void_removals(self, batch: RequestedBatch) -> RequestedBatch:
        registry = self._registry
        removals = tuple(
            removal
            for removal in batch.removals
            if not (removal.index in registry.removed or registry.names_other_key(removal))
        )
        return batch._replace(removals=removals)

    def _limit_joins(self, joins: list[_Join], fleet: FleetState) -> list[_Join]:
        """Return as many as leave a quorum even if none of them ever answers, but at least one.

        One join adds a fresh acceptor and raises the quorum by at most one. So does every join in
        a network that needs all of its peers.
        """
        if (
            all(join.member.is_intermittent for join in joins)
            or self._settings.quorum_percent == 100
        ):
            return joins
        responders = Responders(fleet.reachable, fleet.responders.restarted, fleet.responders.wiped)

        def costs_quorum(count: int) -> bool:
            members = (join.member for join in joins[:count])
            added = PeerSet.from_indices(m.index for m in members if not m.is_intermittent)
            rule = build_fleet_rule(self._settings, self._registry.acceptors | added)
            return not rule.is_quorum(responders, unreachable=rule.members)

        return joins[: max(1, bisect.bisect(range(1, len(joins) + 1), False, key=costs_quorum))]
