"""Joins and removals on their way to a decision."""

import math
from collections.abc import Iterable

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.change_verifier import ChangeVerifier
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.messages.membership import ChangeRequest, JoinRequest
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError

# A removal that the proposer keeps refusing is dropped after this many seconds.
REMOVAL_LIFETIME_SECONDS = 600.0
# A certificate has about 130 bytes, and a relay node sends each decision to 6 peers or more.
MAX_JOINS_PER_DECISION = 1_000


class PendingChanges:
    """Changes that have not taken effect. Each expires unless it is repeated.

    So a join takes effect only for a device that is still connected.
    """

    def __init__(self, environment: Environment, registry: Registry) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._registry = registry
        self.start_time = math.inf
        self._joins: dict[int, tuple[Member, float]] = {}
        self._removals: dict[int, tuple[Removal, float]] = {}

    def __bool__(self) -> bool:
        """It runs on every tick and every request, so it stops at the first pending change."""
        if any(map(self._is_removal_pending, self._removals)) or any(
            map(self._is_join_pending, self._joins)
        ):
            return True
        self._joins, self._removals = {}, {}
        return False

    def set_registry(self, registry: Registry) -> None:
        self._registry = registry

    def add_changes(
        self, joins: Iterable[Member], removals: Iterable[Removal], lifetime: float | None = None
    ) -> None:
        now = self._clock.now
        if not self:
            self.start_time = now
        expiry = now + (lifetime or self._timing.demand_lease_seconds)
        self._joins |= {member.index: (member, expiry) for member in joins}
        self._removals |= {removal.index: (removal, expiry) for removal in removals}

    def list_changes(self) -> tuple[list[Member], list[Removal]]:
        self._discard_obsolete_changes()
        return (
            [member for _, (member, _) in sorted(self._joins.items())],
            [removal for _, (removal, _) in sorted(self._removals.items())],
        )

    def select_changes(
        self, reachable: PeerSet, promised: Responders, lacking_labels: PeerSet
    ) -> tuple[tuple[Member, ...], tuple[Removal, ...]]:
        """Return the changes, without the removals if they would leave no reachable quorum.

        A registry in which more than half of the peers are wiped has no quorum at all. Labels
        cannot be recomputed, so a peer that has them all stays until most of the others do.
        """
        joins, removals = self.list_changes()
        del joins[MAX_JOINS_PER_DECISION:]
        if removals:
            registry = self._registry.apply_changes(joins, removals)
            reachable |= PeerSet.from_indices(member.index for member in joins)
            remaining = [registry.members[index] for index in reachable & registry.indices]
            with_labels = promised.members - lacking_labels
            is_copied = 2 * len(with_labels & registry.indices) > len(registry.members)
            if (
                len(remaining) < registry.compute_quorum(self._settings)
                or 2 * len(promised.wiped & registry.indices) > len(registry.members)
                or (with_labels - registry.indices and not is_copied)
                or not any(member.accepts_inbound for member in remaining)
            ):
                self._outbox.count_mark(Mark.REMOVAL_REFUSED)
                # These cost no quorum, and would otherwise keep their peers from an answer.
                removals = [item for item in removals if item.index not in self._registry.members]
        return tuple(joins), tuple(removals)

    def _is_removal_pending(self, index: int) -> bool:
        return (
            index in self._removals
            and self._clock.now < self._removals[index][1]
            and index not in self._registry.removed
        )

    def _is_join_pending(self, index: int) -> bool:
        return (
            self._clock.now < self._joins[index][1]
            and self._registry.is_unused_index(index)
            and not self._is_removal_pending(index)
        )

    def _discard_obsolete_changes(self) -> None:
        self._joins = {i: item for i, item in self._joins.items() if self._is_join_pending(i)}
        self._removals = {
            i: item for i, item in self._removals.items() if self._is_removal_pending(i)
        }


class MembershipAgent:
    """Repeats changes to the proposer until they take effect. A joining peer uses any other."""

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        verifier: ChangeVerifier,
        history: History,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._certificate = environment.identity.certificate
        self._detector = detector
        self._verifier = verifier
        self._history = history
        self._changes = PendingChanges(environment, history.epoch.registry)
        self._retries = detector.create_retries()

    def submit_changes(self, joins: list[Member], removals: list[Removal]) -> None:
        self._changes.add_changes(joins, [])
        self._changes.add_changes([], removals, REMOVAL_LIFETIME_SECONDS)
        self._retries = self._detector.create_retries()
        self._clock.schedule_tick()

    def handle_join_request(self, sender: int, request: JoinRequest) -> None:
        if request.member.index != sender:
            raise RemoteProtocolError(f"peer {sender} asks to join as {request.member.index}")
        self._verifier.require_signatures([request.member])
        self.submit_changes([request.member], [])

    def check_timeouts(self) -> None:
        epoch = self._history.epoch
        self._changes.set_registry(epoch.registry)
        if epoch.registry.is_unused_index(self._index):
            sources = epoch.layout.iterate_sources(self._index, self._clock.now)
            contact = self._detector.select_peer(sources)
            if contact is not None and self._retries.should_transmit(None, contact):
                self._outbox.send_message(
                    contact, JoinRequest(self._history.height, self._certificate)
                )
        elif self._changes:
            self._clock.schedule_tick()
            proposer = self._detector.select_peer(epoch.layout.iterate_proposers(epoch.height))
            if proposer is not None and self._retries.should_transmit(epoch.height, proposer):
                request = ChangeRequest(epoch.height, *self._changes.list_changes())
                self._outbox.send_message(proposer, request)
