"""The registry of each height, from the decisions. See journal/decisions/registry.md.

A change to the phones costs time for the changed phones only, and 4 bytes of memory for each.
"""

import bisect
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import reduce

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.phone_store import PhoneStore
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.member_table import MemberTable, build_initial_table
from tallynet.protocol.records.registry import NO_PHONES, Registry, intern_registry
from tallynet.protocol.records.uplinks import NO_RATES, decode_uplinks, merge_rates


class _SetHistory:
    """Logs the indices that each decision adds to a set or removes from it."""

    def __init__(self) -> None:
        self._indices = array("i")
        self._heights = array("q")
        self._offsets = array("q")  # into `_indices`, of each of `_heights`

    def record_change(self, height: int, toggled: PeerSet) -> None:
        if toggled:
            self._heights.append(height)
            self._offsets.append(len(self._indices))
            self._indices.frombytes(toggled.build_array().astype(np.intc).tobytes())

    def revert_changes(self, current: PeerSet, height: int) -> PeerSet:
        """Return the set as it was before the decision of `height`."""
        if (position := bisect.bisect_left(self._heights, height)) == len(self._heights):
            return current
        indices = np.frombuffer(self._indices[self._offsets[position] :], np.intc)
        toggled = PeerSet.from_mask(np.bincount(indices) & 1 == 1)
        return (current - toggled) | (toggled - current)


class Registries:
    def __init__(
        self, genesis: Genesis, disk: Disk, get_decision: Callable[[int], Decision]
    ) -> None:
        """`get_decision` returns one that `add_decision` has got."""
        self._get_decision = get_decision
        self._store = PhoneStore(disk)
        self._phones = NO_PHONES  # after the last decision
        self._enrollments, self._expiries = _SetHistory(), _SetHistory()
        self._heights = array("q")  # of the decisions that change the registry
        self._table_heights = array("q")  # of those that change its table
        self._initial_table = build_initial_table(genesis.packed_members)
        # Each with the number of changes that it has. The earlier one serves the last `Final`.
        self._tables = [(0, self._initial_table)] * 2
        self._registries: dict[int, Registry] = {}  # the last ones that were built, likewise

    def add_decision(self, decision: Decision, is_stored: bool = False) -> None:
        """With `is_stored`, an earlier process has added it; then call `restore_rows`."""
        if not decision.changes_registry:
            return
        self._heights.append(decision.height)
        joins = [member for member in decision.joins if _is_enrolled_phone(member)]
        has_keys = decision.phones and any(decision.phones.registrations.values())
        if len(joins) < len(decision.joins) or decision.removals or decision.uplinks or has_keys:
            self._table_heights.append(decision.height)
        if added := self._enroll_phones(decision, joins):
            self._enrollments.record_change(decision.height, added)
            if not is_stored:
                self._store.write_phones(_iterate_enrolled_members(decision, added))
        if (changes := decision.phones) is not None:
            returned = PeerSet.from_indices(changes.registrations) & self._phones.expired
            self._expiries.record_change(decision.height, returned | changes.expired)
            expired = (self._phones.expired - returned) | changes.expired
            self._phones = replace(self._phones, expired=expired)

    def restore_rows(self) -> None:
        """Write the entries that damage has destroyed. It reads no decision if there are none."""
        lost = self._store.find_lost_phones(self._phones.enrolled)
        for height in self._heights:
            if not lost:
                return
            if indices := (decision := self._get_decision(height)).joined_peers & lost:
                self._store.write_phones(_iterate_enrolled_members(decision, indices))
                lost -= indices

    def build_registry(self, height: int) -> Registry:
        change_count = bisect.bisect_left(self._heights, height)
        if (registry := self._registries.pop(change_count, None)) is None:
            phones = replace(
                self._phones,
                enrolled=self._enrollments.revert_changes(self._phones.enrolled, height),
                expired=self._expiries.revert_changes(self._phones.expired, height),
            )
            registry = Registry(self._build_table(height), phones)
            if phones.read_member is NO_PHONES.read_member:  # it does not refer to this disk
                registry = intern_registry(registry)
        self._registries = dict([*self._registries.items()][-2:]) | {change_count: registry}
        return registry

    def _enroll_phones(self, decision: Decision, joins: list[Member]) -> PeerSet:
        """Return the phones that `decision` adds."""
        indices: defaultdict[str, list[int]] = defaultdict(list)  # by cohort
        for member in joins:
            indices[member.cohort].append(member.index)
        additions = [(name, PeerSet.from_indices(items)) for name, items in indices.items()]
        if (batch := decision.phone_batch) is not None:
            additions.append((batch.cohort, batch.indices - self._phones.enrolled))
        if not additions:
            return NO_PEERS
        cohorts, added = dict(self._phones.cohorts), NO_PEERS
        for name, peers in additions:
            cohorts[name], added = cohorts.get(name, NO_PEERS) | peers, added | peers
        enrolled, read_member = self._phones.enrolled | added, self._store.read_phone
        self._phones = replace(
            self._phones, enrolled=enrolled, cohorts=cohorts, read_member=read_member
        )
        return added

    def _build_table(self, height: int) -> MemberTable:
        change_count = bisect.bisect_left(self._table_heights, height)
        previous, (applied_count, table) = self._tables
        if change_count == previous[0]:
            return previous[1]
        if change_count < applied_count:
            return self._apply_changes(self._initial_table, 0, change_count)
        if change_count > applied_count:
            table = self._apply_changes(table, applied_count, change_count)
            self._tables = [self._tables[1], (change_count, table)]
        return table

    def _apply_changes(self, table: MemberTable, start: int, stop: int) -> MemberTable:
        """Apply changes `start` to `stop - 1` in one step, since each step copies the table."""
        decisions = [self._get_decision(height) for height in self._table_heights[start:stop]]
        registrations = (item.phones.registrations for item in decisions if item.phones)
        return table.apply_changes(
            [
                member
                for item in decisions
                for member in item.joins
                if not _is_enrolled_phone(member)
            ],
            (removal.index for decision in decisions for removal in decision.removals),
            reduce(merge_rates, (decode_uplinks(item.uplinks) for item in decisions), NO_RATES),
            {index: key for keys in registrations for index, key in keys.items() if key},
        )


def _is_enrolled_phone(member: Member) -> bool:
    """Such an entry never changes. A phone of format 6 has no key, and is in its placements."""
    return member.is_intermittent and bool(member.signing_key) and not member.is_non_voting


def _iterate_enrolled_members(decision: Decision, indices: PeerSet) -> Iterator[Member]:
    yield from (member for member in decision.joins if member.index in indices)
    if (batch := decision.phone_batch) is not None:
        yield from batch.iterate_members(batch.indices & indices)
