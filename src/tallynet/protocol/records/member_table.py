"""The members that are held in memory: those of the genesis, and every later one but for phones."""

import bisect
import copy
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.members import Member, PackedMembers
from tallynet.protocol.records.uplinks import NO_RATES, Rates, merge_rates

_NO_JOINS = PackedMembers.pack_members(())


class MemberTable(Mapping[int, Member]):
    """Immutable. It applies each member's corrected rate, and includes the expired phones.

    A peer's *ordinal* is the number of the table's peers with a lower index. All arrays are indexed
    by ordinal, since phones and enrollment keys leave millions of indices to no row.
    """

    def __init__(
        self,
        initial: PackedMembers,
        joins: PackedMembers = _NO_JOINS,
        removed: frozenset[int] = frozenset(),
        includes_phones: bool = True,
    ) -> None:
        self.initial, self.joins, self.removed = initial, joins, removed
        columns = np.concatenate([initial.columns, joins.columns])
        # Positions count through `initial`, then `joins`. The last entry of an index applies.
        rows = np.flatnonzero(includes_phones | ~columns["is_intermittent"])[::-1]
        peers, offsets = np.unique(columns["index"][rows], return_index=True)
        is_kept = ~np.isin(peers, list(removed))
        self._positions = rows[offsets[is_kept]].astype(np.int32)
        self.peers: NDArray[np.int32] = peers[is_kept]  # ascending
        self.dialable_mask: NDArray[np.bool_] = columns["is_dialable"][self._positions]
        self.intermittent_mask: NDArray[np.bool_] = columns["is_intermittent"][self._positions]
        self.indices = PeerSet.from_array(self.peers)
        self.acceptors = self.build_set(~self.intermittent_mask)
        self.servers = self.build_set(self.dialable_mask)
        self.non_voting = self.build_set(columns["is_non_voting"][self._positions])
        self.uplink_kbps: NDArray[np.int32] = columns["uplink_kbps"][self._positions]
        self.cohort_names = sorted({*initial.cohorts, *joins.cohorts})
        numbers = np.concatenate([self._number_cohorts(initial), self._number_cohorts(joins)])
        self.cohort_numbers: NDArray[np.int32] = numbers[self._positions]
        self._peer_view: Sequence[int] = self.peers.data  # its elements have the type `int`
        self._acceptor_table: MemberTable | None = None

    @cached_property
    def removed_peers(self) -> PeerSet:
        return PeerSet.from_array(np.fromiter(self.removed, np.int32))

    @cached_property
    def cohorts(self) -> Mapping[str, PeerSet]:
        names = enumerate(self.cohort_names)
        return {name: self.build_set(self.cohort_numbers == number) for number, name in names}

    def select_acceptors(self) -> "MemberTable":
        if self.acceptors == self.indices:
            return self
        if self._acceptor_table is None:
            table = MemberTable(self.initial, self.joins, self.removed, includes_phones=False)
            table.uplink_kbps = self.uplink_kbps[~self.intermittent_mask]
            self._acceptor_table = table
        return self._acceptor_table

    def find_ordinal(self, index: int) -> int | None:
        """Return None if `index` has no row."""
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
        return (peers & self.indices).test_indices(self.peers)

    def build_set(self, mask: NDArray[np.bool_]) -> PeerSet:
        """Invert `build_mask`."""
        return PeerSet.from_array(self.peers[mask])

    def apply_changes(
        self,
        joins: Sequence[Member],
        removed_indices: Iterable[int] = (),
        uplinks: Rates = NO_RATES,
        signing_keys: Mapping[int, bytes] = {},
    ) -> "MemberTable":
        """The changes can be those of several decisions. This copies no member of the genesis."""
        removed = self.removed.union(removed_indices)
        joins = [*joins, *self._list_keyed_members(signing_keys, joins)]
        if joins or removed != self.removed:
            joined = PackedMembers.pack_members([*self.joins, *joins]) if joins else self.joins
            table = MemberTable(self.initial, joined, removed)
            is_kept = self.build_mask(table.indices)
            table.uplink_kbps[table.build_mask(self.indices)] = self.uplink_kbps[is_kept]
        else:
            table = copy.copy(self)
            table._acceptor_table = None
        corrections = uplinks[table.peers[table.peers < len(uplinks)]]  # by ordinal
        table.uplink_kbps = merge_rates(table.uplink_kbps, corrections)
        return intern_table(table)

    def __getitem__(self, index: int) -> Member:
        ordinal = self.get_ordinal(index)
        position, count = self._positions.item(ordinal), len(self.initial)
        member: Member = (
            self.initial[position] if position < count else self.joins[position - count]
        )
        kbps = self.uplink_kbps.item(ordinal)
        return member if kbps == member.uplink_kbps else replace(member, uplink_kbps=kbps)

    def __contains__(self, index: Any) -> bool:
        return self.find_ordinal(index) is not None

    def __iter__(self) -> Iterator[int]:
        return iter(self._peer_view)

    def __len__(self) -> int:
        return len(self.peers)

    def __eq__(self, other: object) -> bool:
        return self is other or (
            isinstance(other, MemberTable)
            and self.removed == other.removed
            and np.array_equal(self.uplink_kbps, other.uplink_kbps)
            and self.joins == other.joins
            and self.initial == other.initial
        )

    def __hash__(self) -> int:
        return len(self)

    def _number_cohorts(self, members: PackedMembers) -> NDArray[np.int32]:
        numbers = [bisect.bisect_left(self.cohort_names, name) for name in members.cohorts]
        return np.take(np.array(numbers, np.int32), members.columns["cohort"])

    def _list_keyed_members(
        self, keys: Mapping[int, bytes], joins: Sequence[Member]
    ) -> list[Member]:
        joined = {member.index: member for member in joins} if keys else {}
        members = (joined.get(index) or self.get(index) for index in keys)
        return [replace(member, signing_key=keys[member.index]) for member in members if member]


@lru_cache(maxsize=2)
def intern_table(table: MemberTable) -> MemberTable:
    """Return equal tables as one object, so that the peers of a simulation share it."""
    return table


@lru_cache(maxsize=1)
def build_initial_table(members: PackedMembers) -> MemberTable:
    return MemberTable(members)
