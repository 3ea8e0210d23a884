"""Which holder disperses each vote of a cell.

A fragment is a few hundred bytes, so its packet, its TCP acknowledgement and the receiver's wake-up
cost more than its data. A *delegate* with a fast link therefore collects several votes, and sends
each holder one message for all of them. See journal/dispersal.md.
"""

import heapq
from collections.abc import Mapping, Sequence
from functools import lru_cache

from tallynet.protocol.genesis import Member
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.protocol.placement.placement import MAX_KBPS, get_uplink_kbps, has_low_bandwidth

# Above this mean size, one more copy of a vote costs more than batching its fragments saves.
MAX_BATCHED_SLICE_BYTES = 1_000


def is_worth_batching(slices: Sequence[bytes]) -> bool:
    return sum(map(len, slices)) <= MAX_BATCHED_SLICE_BYTES * len(slices)


def needs_delegate(member: Member, cell: Cell) -> bool:
    """Return whether `member` uploads one copy of its vote, whatever the vote's size."""
    is_holder = member.index in cell.rule.members
    return not is_holder and (has_low_bandwidth(member) or not member.accepts_inbound)


@lru_cache(maxsize=8)
def assign_delegates(layout: Layout, cell: Cell, height: int) -> Mapping[int, int]:
    """Return the delegate of each voter that has one.

    Each voter, slowest first, gets the holder that would finish sending its votes first, unless
    that takes longer than sending its own. The leader and the proposer have enough to send, and
    get none. Relaying the labels counts as one vote.
    """
    members = layout.placement.registry.members

    def get_rate(peer: int) -> int:
        return min(get_uplink_kbps(members[peer]), MAX_KBPS)  # no higher hint can be checked

    busy_peers = (next(cell.iterate_leaders(height)), next(layout.iterate_proposers(height)))
    holders = [peer for peer in cell.holders[::-1] if peer not in busy_peers] or [*cell.holders]
    # (seconds per unit of vote size if it takes one more vote, position, votes including its own)
    counts = [1 + layout.is_relay(holder) for holder in holders]
    heap = [((count + 1) / get_rate(holders[i]), i, count) for i, count in enumerate(counts)]
    heapq.heapify(heap)
    delegates: dict[int, int] = {}
    for voter in reversed(cell.holders + cell.other_voters):
        duration, position, vote_count = heap[0]
        if needs_delegate(members[voter], cell) or duration <= 1 / get_rate(voter):
            delegates[voter] = holder = holders[position]
            heapq.heapreplace(heap, ((vote_count + 2) / get_rate(holder), position, vote_count + 1))
    return delegates
