"""The `MemberTable` of each height. Building an old one reads a bounded number of decisions."""

import bisect
from array import array
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np

from tallynet.protocol.genesis import Member
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.member_table import MemberTable
from tallynet.protocol.records.uplinks import Uplinks, decode_uplinks

CHANGES_PER_SEGMENT = 16


def is_enrolled_phone(member: Member) -> bool:
    """Such an entry never changes. A phone of format 6 has no key, and is in its placements."""
    return member.is_intermittent and bool(member.signing_key) and not member.is_non_voting


@dataclass
class _Changes:
    """What consecutive decisions change in the table."""

    joins: list[Member] = field(default_factory=list)
    removed: "array[int]" = field(default_factory=lambda: array("i"))
    uplinks: Uplinks = field(default_factory=dict)
    signing_keys: dict[int, bytes] = field(default_factory=dict)

    @classmethod
    def from_decision(cls, decision: Decision) -> "_Changes":
        rates = decode_uplinks(decision.uplinks)
        registrations = decision.phones.registrations if decision.phones else {}
        return cls(
            [member for member in decision.joins if not is_enrolled_phone(member)],
            array("i", (removal.index for removal in decision.removals)),
            {index: rates.item(index) for index in np.flatnonzero(rates).tolist()},
            {index: key for index, key in registrations.items() if key},
        )

    def __bool__(self) -> bool:
        return bool(self.joins or self.removed or self.uplinks or self.signing_keys)

    def add_changes(self, later: "_Changes") -> None:
        self.joins += later.joins
        self.removed += later.removed
        self.uplinks |= later.uplinks
        self.signing_keys |= later.signing_keys


class TableHistory:
    def __init__(self, initial: MemberTable, get_decision: Callable[[int], Decision]) -> None:
        self._initial = initial
        self._get_decision = get_decision
        self._heights = array("q")  # of the decisions that change the table
        self._segments: list[_Changes] = []  # each of `CHANGES_PER_SEGMENT` of them
        # Each with the number of changes that it has. The earlier one serves the last `Final`.
        self._tables = [(0, initial)] * 2
        self._old_table = (0, initial)  # the last other one that was built

    def add_decision(self, decision: Decision) -> None:
        if changes := _Changes.from_decision(decision):
            if len(self._heights) % CHANGES_PER_SEGMENT:
                self._segments[-1].add_changes(changes)
            else:
                self._segments.append(changes)
            self._heights.append(decision.height)

    def build_table(self, height: int) -> MemberTable:
        change_count = bisect.bisect_left(self._heights, height)
        for count, table in (*self._tables, self._old_table):
            if count == change_count:
                return table
        applied_count, table = self._tables[1]
        if change_count < applied_count:
            table = _apply_changes(self._initial, self._iterate_changes(0, change_count))
            self._old_table = (change_count, table)
        else:
            table = _apply_changes(table, self._iterate_changes(applied_count, change_count))
            self._tables = [self._tables[1], (change_count, table)]
        return table

    def _iterate_changes(self, start: int, stop: int) -> Iterable[_Changes]:
        while start < stop:
            if start % CHANGES_PER_SEGMENT or start + CHANGES_PER_SEGMENT > stop:
                yield _Changes.from_decision(self._get_decision(self._heights[start]))
                start += 1
            else:
                yield self._segments[start // CHANGES_PER_SEGMENT]
                start += CHANGES_PER_SEGMENT


def _apply_changes(table: MemberTable, items: Iterable[_Changes]) -> MemberTable:
    """Apply them in one step, since each step copies the table."""
    total = _Changes()
    for item in items:
        total.add_changes(item)
    rates = decode_uplinks(total.uplinks)
    return table.apply_changes(total.joins, total.removed, rates, total.signing_keys)
