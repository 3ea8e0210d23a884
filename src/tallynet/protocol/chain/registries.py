"""The registry of each height, from the decisions. See journal/decisions/registry.md.

A change to the phones costs time for the changed phones only, and 4 bytes of memory for each.
"""

import bisect
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from operator import itemgetter

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.phone_store import PhoneStore
from tallynet.protocol.chain.table_history import TableHistory, is_enrolled_phone
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.member_table import build_initial_table
from tallynet.protocol.records.registry import NO_PHONES, Registry, intern_registry

MIN_INDICES_PER_SNAPSHOT = 2**16


class _SetHistory:
    """Logs the indices that each decision adds to a set or removes from it.

    Snapshots bound the part of the log that an old set needs. They use less memory than the log.
    """

    def __init__(self) -> None:
        self._indices = array("i")
        self._heights = array("q")
        self._offsets = array("q")  # into `_indices`, of each of `_heights`
        self._snapshots = [(0, NO_PEERS)]  # each with the length of `_indices` at its time

    def record_change(self, height: int, previous: PeerSet, toggled: PeerSet) -> None:
        if not toggled:
            return
        offset = len(self._indices)
        if offset - self._snapshots[-1][0] >= max(MIN_INDICES_PER_SNAPSHOT, previous.byte_count):
            self._snapshots.append((offset, previous))
        self._heights.append(height)
        self._offsets.append(offset)
        self._indices.frombytes(toggled.build_array().astype(np.intc).tobytes())

    def revert_changes(self, current: PeerSet, height: int) -> PeerSet:
        """Return the set as it was before the decision of `height`."""
        if (position := bisect.bisect_left(self._heights, height)) == len(self._heights):
            return current
        offset = self._offsets[position]
        number = bisect.bisect(self._snapshots, offset, key=itemgetter(0)) - 1
        start, base = self._snapshots[number]
        log = self._indices[start:offset]
        if len(self._indices) - offset < len(log):
            base, log = current, self._indices[offset:]
        indices, counts = np.unique(np.frombuffer(log, np.intc), return_counts=True)
        toggled = PeerSet.from_array(indices[counts & 1 == 1])
        return (base - toggled) | (toggled - base)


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
        table = build_initial_table(genesis.packed_members)
        self._tables = TableHistory(table, get_decision)
        self._joined, self._removed = table.indices, NO_PEERS  # of all peers and phones so far
        self._member_counts = array("q", [len(table)])  # by the number of changes
        self._registries: dict[int, Registry] = {}  # the last ones that were built, likewise

    def add_decision(self, decision: Decision, is_stored: bool = False) -> None:
        """With `is_stored`, an earlier process has added it; then call `restore_rows`."""
        if not decision.changes_registry:
            return
        self._heights.append(decision.height)
        self._tables.add_decision(decision)
        joins = [member for member in decision.joins if is_enrolled_phone(member)]
        previous = self._phones
        if added := self._enroll_phones(decision, joins):
            self._enrollments.record_change(decision.height, previous.enrolled, added)
            if not is_stored:
                self._store.write_phones(_iterate_enrolled_members(decision, added))
        if (changes := decision.phones) is not None:
            returned = PeerSet.from_indices(changes.registrations) & self._phones.expired
            self._expiries.record_change(
                decision.height, previous.expired, returned | changes.expired
            )
            expired = (self._phones.expired - returned) | changes.expired
            self._phones = replace(self._phones, expired=expired)
        self._joined |= added | PeerSet.from_indices(member.index for member in decision.joins)
        self._removed |= PeerSet.from_indices(removal.index for removal in decision.removals)
        self._member_counts.append(len(self._joined - self._removed - self._phones.expired))

    def get_member_count(self, height: int) -> int:
        """Return `len(build_registry(height).members)`, without building that registry."""
        return self._member_counts[bisect.bisect_left(self._heights, height)]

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
            registry = Registry(self._tables.build_table(height), phones)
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


def _iterate_enrolled_members(decision: Decision, indices: PeerSet) -> Iterator[Member]:
    yield from (member for member in decision.joins if member.index in indices)
    if (batch := decision.phone_batch) is not None:
        yield from batch.iterate_members(batch.indices & indices)
