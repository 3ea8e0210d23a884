"""The registered peers at one height."""

import bisect
import copy
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import compute_share as compute_share
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.formatting import format_count
from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.members import PackedMembers
from tallynet.protocol.records.phone_changes import PhoneChanges
from tallynet.protocol.records.uplinks import NO_RATES, Rates, merge_rates
from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

_NO_JOINS = PackedMembers.pack_members(())


class _MembersByIndex(Mapping[int, Member]):
    """Looks a member up in the genesis or among the later joins, and applies its corrected rate.

    A peer's *ordinal* is the number of registered peers with a lower index. All arrays are indexed
    by ordinal, since enrollment keys can leave up to 2**20 indices unused.
    """

    def __init__(
        self,
        initial: PackedMembers,
        joins: PackedMembers,
        removed: frozenset[int],
        expired: PeerSet = NO_PEERS,
    ) -> None:
        self.initial, self.joins = initial, joins
        columns = np.concatenate([initial.columns, joins.columns])
        # Positions count through `initial`, then `joins`. The last entry of an index applies.
        peers, positions = np.unique(columns["index"][::-1], return_index=True)
        positions = (len(columns) - 1 - positions).astype(np.int32)
        self.index_limit = int(peers.max(initial=-1)) + 1  # above removed peers too
        is_expired = expired.build_mask(self.index_limit)[peers]
        self._expired_peers, self._expired_positions = peers[is_expired], positions[is_expired]
        is_kept = ~(np.isin(peers, list(removed)) | is_expired)
        self._positions = positions[is_kept]
        self.peers: NDArray[np.int32] = peers[is_kept]  # ascending
        self.dialable_mask: NDArray[np.bool_] = columns["is_dialable"][self._positions]
        self.intermittent_mask: NDArray[np.bool_] = columns["is_intermittent"][self._positions]
        self.indices = self.build_set(np.ones(len(self.peers), np.bool_))
        self.acceptors = self.build_set(~self.intermittent_mask)
        self.servers = self.build_set(self.dialable_mask)
        self.phones = self.indices - self.acceptors
        self.non_voting = self.build_set(columns["is_non_voting"][self._positions])
        self.uplink_kbps: NDArray[np.int32] = columns["uplink_kbps"][self._positions]
        self.cohort_names = sorted({*initial.cohorts, *joins.cohorts})
        numbers = np.concatenate([self._number_cohorts(initial), self._number_cohorts(joins)])
        self.cohort_numbers: NDArray[np.int32] = numbers[self._positions]
        self._peer_view: Sequence[int] = self.peers.data  # its elements have the type `int`

    def find_ordinal(self, index: int) -> int | None:
        """Return None if `index` is not registered."""
        peers = self._peer_view
        if 0 <= index < len(peers) and peers[index] == index:
            return int(index)
        ordinal = bisect.bisect_left(peers, index)
        return ordinal if ordinal < len(peers) and peers[ordinal] == index else None

    def get_ordinal(self, index: int) -> int:
        if (ordinal := self.find_ordinal(index)) is None:
            raise KeyError(index)
        return ordinal

    def build_mask(self, peers: PeerSet) -> NDArray[np.bool_]:
        """Return whether each ordinal's peer is in `peers`."""
        return (peers & self.indices).build_mask(self.index_limit)[self.peers]

    def build_set(self, mask: NDArray[np.bool_]) -> PeerSet:
        """Invert `build_mask`."""
        mask_by_index = np.zeros(self.index_limit, np.bool_)
        mask_by_index[self.peers] = mask
        return PeerSet.from_mask(mask_by_index)

    def find_expired(self, index: int) -> Member | None:
        ordinal = bisect.bisect_left(self._expired_peers.data, index)
        if ordinal == len(self._expired_peers) or self._expired_peers[ordinal] != index:
            return None
        return self._read_member(self._expired_positions.item(ordinal))

    def __getitem__(self, index: int) -> Member:
        ordinal = self.get_ordinal(index)
        member = self._read_member(self._positions.item(ordinal))
        kbps = self.uplink_kbps.item(ordinal)
        return member if kbps == member.uplink_kbps else replace(member, uplink_kbps=kbps)

    def __contains__(self, index: Any) -> bool:
        return self.find_ordinal(index) is not None

    def __iter__(self) -> Iterator[int]:
        return iter(self._peer_view)

    def __len__(self) -> int:
        return len(self.peers)

    def _read_member(self, position: int) -> Member:
        count = len(self.initial)
        return self.initial[position] if position < count else self.joins[position - count]

    def _number_cohorts(self, members: PackedMembers) -> NDArray[np.int32]:
        numbers = [bisect.bisect_left(self.cohort_names, name) for name in members.cohorts]
        return np.take(np.array(numbers, np.int32), members.columns["cohort"])


class Registry:
    """Immutable. A change copies a few arrays, and no member of the genesis."""

    def __init__(self, members: Iterable[Member]) -> None:
        self.removed: frozenset[int] = frozenset()
        self.expired = NO_PEERS  # phones that are no members until they return
        self.members = _MembersByIndex(PackedMembers.pack_members(members), _NO_JOINS, self.removed)

    @property
    def indices(self) -> PeerSet:
        return self.members.indices

    @property
    def acceptors(self) -> PeerSet:
        """The peers that are not intermittent. They decide, and only they can have a role."""
        return self.members.acceptors

    @property
    def servers(self) -> PeerSet:
        """The peers that can be dialled."""
        return self.members.servers

    @property
    def phones(self) -> PeerSet:
        return self.members.phones

    @property
    def non_voting(self) -> PeerSet:
        return self.members.non_voting

    @property
    def has_intermittent_peers(self) -> bool:
        return bool(self.phones)

    @cached_property
    def cohorts(self) -> Mapping[str, PeerSet]:
        numbers = self.members.cohort_numbers
        return {
            name: indices
            for number, name in enumerate(self.members.cohort_names)
            if (indices := self.members.build_set(numbers == number))
        }

    def is_unused_index(self, index: int) -> bool:
        return index not in self.removed and self.find_member(index) is None

    def is_phone(self, index: int) -> bool:
        """Return whether it is a registered or an expired one."""
        return index not in self.acceptors and self.find_member(index) is not None

    def find_member(self, index: int) -> Member | None:
        """Return a registered member, or an expired phone."""
        return self.members.get(index) or self.members.find_expired(index)

    def accepts_registration(self, index: int, signing_key: bytes) -> bool:
        """Return whether the entry of `Registrations` returns a phone, or gives it a first key."""
        if (member := self.find_member(index)) is None or not member.is_intermittent:
            return False
        if member.signing_key:
            return not signing_key and index not in self.members
        return len(signing_key) == PUBLIC_KEY_BYTES

    def names_other_key(self, removal: Removal) -> bool:
        """Return whether `removal` is meant for another key than the one that has its index."""
        member = self.find_member(removal.index)
        return member is not None and removal.public_key not in (b"", member.public_key)

    def apply_changes(
        self,
        joins: Sequence[Member],
        removals: Iterable[Removal],
        uplinks: Rates = NO_RATES,
        phone_changes: Iterable[PhoneChanges] = (),
    ) -> "Registry":
        """The changes can be those of several decisions. `phone_changes` are in their order."""
        old, registry = self.members, Registry.__new__(Registry)
        registry.removed = self.removed | {removal.index for removal in removals}
        expired, keys = self.expired, dict[int, bytes]()
        for changes in phone_changes:
            expired = (expired - PeerSet.from_indices(changes.registrations)) | changes.expired
            keys |= {index: key for index, key in changes.registrations.items() if key}
        registry.expired = expired and expired - PeerSet.from_indices(registry.removed)
        joins = [*joins, *self._list_keyed_members(keys, joins)]
        if joins or (registry.removed, registry.expired) != (self.removed, self.expired):
            joined = PackedMembers.pack_members([*old.joins, *joins]) if joins else old.joins
            members = _MembersByIndex(old.initial, joined, registry.removed, registry.expired)
            is_kept = old.build_mask(members.indices)
            members.uplink_kbps[members.build_mask(old.indices)] = old.uplink_kbps[is_kept]
        else:
            members = copy.copy(old)
        corrections = uplinks[members.peers[members.peers < len(uplinks)]]  # by ordinal
        members.uplink_kbps = merge_rates(members.uplink_kbps, corrections)
        registry.members = members
        return intern_registry(registry)

    def _list_keyed_members(self, keys: dict[int, bytes], joins: Sequence[Member]) -> list[Member]:
        joined = {member.index: member for member in joins} if keys else {}
        members = (joined.get(index) or self.find_member(index) for index in keys)
        return [replace(member, signing_key=keys[member.index]) for member in members if member]

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Registry)
            and (self.removed, self.expired) == (other.removed, other.expired)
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
        voter_count = len(self.members) - len(self.non_voting)
        target = compute_share(voter_count, settings.target_participation_percent)
        return max(target, self.compute_quorum(settings))

    def compute_decision_quorum(self, settings: Settings) -> int:
        """Return how many acceptors a decision needs."""
        return count_decision_quorum(len(self.acceptors), settings.quorum_percent)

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
