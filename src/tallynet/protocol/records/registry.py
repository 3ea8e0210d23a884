"""The registered peers at one height."""

import bisect
import copy
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.formatting import format_count
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.members import PackedMembers
from tallynet.protocol.records.uplinks import NO_RATES, Rates, merge_rates

_UNREGISTERED = -1
_NO_JOINS = PackedMembers.pack_members(())


def compute_share(count: int, percent: int) -> int:
    """Return ceil(count * percent / 100) in integer arithmetic, so that all peers agree on it."""
    return (count * percent + 99) // 100


class _MembersByIndex(Mapping[int, Member]):
    """Looks a member up in the genesis or among the later joins, and applies its corrected rate."""

    def __init__(self, initial: PackedMembers, joins: PackedMembers, removed: frozenset[int]):
        self.initial, self.joins = initial, joins
        columns = np.concatenate([initial.columns, joins.columns])
        limit = int(columns["index"].max(initial=-1)) + 1
        # All arrays are indexed by peer. `positions` count through `initial`, then `joins`.
        self.positions = np.full(limit, _UNREGISTERED, np.int32)
        self.positions[columns["index"]] = np.arange(len(columns))
        self.positions[[index for index in removed if index < limit]] = _UNREGISTERED
        self.indices = PeerSet.from_mask(self.positions != _UNREGISTERED)
        self.is_dialable: NDArray[np.bool_] = columns["is_dialable"][self.positions]
        self.is_intermittent: NDArray[np.bool_] = columns["is_intermittent"][self.positions]
        self.acceptors = self.indices - PeerSet.from_mask(self.is_intermittent)
        self.uplink_kbps: Rates = columns["uplink_kbps"][self.positions]
        self.cohort_names = sorted({*initial.cohorts, *joins.cohorts})
        numbers = np.concatenate([self._number_cohorts(initial), self._number_cohorts(joins)])
        self.cohort_numbers: NDArray[np.int32] = numbers[self.positions]
        self._count = len(self.indices)

    def __getitem__(self, index: int) -> Member:
        if index not in self:
            raise KeyError(index)
        position, count = self.positions.item(index), len(self.initial)
        member = self.initial[position] if position < count else self.joins[position - count]
        kbps = self.uplink_kbps.item(index)
        return member if kbps == member.uplink_kbps else replace(member, uplink_kbps=kbps)

    def __contains__(self, index: Any) -> bool:
        return 0 <= index < len(self.positions) and self.positions.item(index) != _UNREGISTERED

    def __iter__(self) -> Iterator[int]:
        return iter(self.indices)

    def __len__(self) -> int:
        return self._count

    def _number_cohorts(self, members: PackedMembers) -> NDArray[np.int32]:
        numbers = [bisect.bisect_left(self.cohort_names, name) for name in members.cohorts]
        return np.take(np.array(numbers, np.int32), members.columns["cohort"])


class Registry:
    """Immutable. A change copies a few arrays, and no member of the genesis."""

    def __init__(self, members: Iterable[Member]) -> None:
        self.removed: frozenset[int] = frozenset()
        self.members = _MembersByIndex(PackedMembers.pack_members(members), _NO_JOINS, self.removed)

    @property
    def indices(self) -> PeerSet:
        return self.members.indices

    @property
    def acceptors(self) -> PeerSet:
        """The peers that are not intermittent. They decide, and only they can have a role."""
        return self.members.acceptors

    @property
    def has_intermittent_peers(self) -> bool:
        return self.indices != self.acceptors

    @cached_property
    def cohorts(self) -> Mapping[str, PeerSet]:
        numbers = self.members.cohort_numbers
        return {
            name: indices
            for number, name in enumerate(self.members.cohort_names)
            if (indices := PeerSet.from_mask(numbers == number) & self.indices)
        }

    def is_unused_index(self, index: int) -> bool:
        return index not in self.members and index not in self.removed

    def names_other_key(self, removal: Removal) -> bool:
        """Return whether `removal` is meant for another key than the one that has its index."""
        member = self.members.get(removal.index)
        return member is not None and removal.public_key not in (b"", member.public_key)

    def apply_changes(
        self, joins: Sequence[Member], removals: Iterable[Removal], uplinks: Rates = NO_RATES
    ) -> "Registry":
        old, registry = self.members, Registry.__new__(Registry)
        registry.removed = self.removed | {removal.index for removal in removals}
        if joins or registry.removed != self.removed:
            joined = PackedMembers.pack_members([*old.joins, *joins]) if joins else old.joins
            members = _MembersByIndex(old.initial, joined, registry.removed)
            is_kept = old.positions != _UNREGISTERED
            np.copyto(members.uplink_kbps[: len(is_kept)], old.uplink_kbps, where=is_kept)
        else:
            members = copy.copy(old)
        members.uplink_kbps = merge_rates(members.uplink_kbps, uplinks[: len(members.positions)])
        registry.members = members
        return intern_registry(registry)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Registry)
            and self.removed == other.removed
            and np.array_equal(self.members.uplink_kbps, other.members.uplink_kbps)
            and self.members.joins == other.members.joins
            and self.members.initial == other.members.initial
        )

    def __hash__(self) -> int:
        return len(self.members)

    def compute_quorum(self, settings: Settings) -> int:
        """Return how many votes a final round needs."""
        return compute_share(len(self.members), settings.quorum_percent)

    def compute_target(self, settings: Settings) -> int:
        """Return how many votes a round stays open for. It is at least the quorum."""
        percent = max(settings.quorum_percent, settings.target_participation_percent)
        return compute_share(len(self.members), percent)

    def compute_decision_quorum(self, settings: Settings) -> int:
        """Return how many acceptors a decision needs."""
        return compute_share(len(self.acceptors), settings.quorum_percent)

    def find_shortfall(self, participants: PeerSet, settings: Settings) -> str | None:
        """Return why `participants` cannot make a round final, or None if they can."""
        vote_count, quorum = len(participants & self.indices), self.compute_quorum(settings)
        if vote_count < quorum:
            peers = format_count(len(self.members), "peer")
            verb = "has" if vote_count == 1 else "have"
            return f"{vote_count:,} of {peers} {verb} voted; the quorum is {quorum:,}"
        for cohort, indices in self.cohorts.items():
            minimum = compute_share(len(indices), settings.cohort_minimum_percent)
            if (vote_count := len(participants & indices)) < minimum:
                votes = format_count(vote_count, "vote")
                return f"cohort {cohort!r} has {votes}; its minimum is {minimum:,}"
        return None


@lru_cache(maxsize=2)
def intern_registry(registry: Registry) -> Registry:
    """Return equal registries as one object, so that the peers of a simulation share it."""
    return registry


def build_registry(genesis: Genesis) -> Registry:
    return intern_registry(Registry(genesis.packed_members))
