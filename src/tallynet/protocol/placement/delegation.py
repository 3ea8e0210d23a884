"""Which holder disperses each vote of a cell.

A fragment is a few hundred bytes, so its packet, its TCP acknowledgement and the receiver's wake-up
cost more than its data. A *delegate* with a fast link therefore collects several votes, and sends
each holder one message for all of them. See journal/decisions/dispersal.md.
"""

import bisect
import heapq
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import numpy as np

from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.layout import (
    HEIGHTS_PER_ROTATION,
    Cell,
    Layout,
    LazyCells,
    get_proposer_offset,
)
from tallynet.protocol.placement.placement import (
    LOW_BANDWIDTH_KBPS,
    Placement,
    estimate_upload_seconds,
    has_low_bandwidth,
)

# Up to this mean size, the fragments of a vote are *small*: each takes less than one packet.
MAX_BATCHED_SLICE_BYTES = 1_000
# A connection sends only this much at once. TCP paces the rest of a longer fragment by itself.
INITIAL_WINDOW_BYTES = 14_600
MAX_SHARED_SLICE_BYTES = INITIAL_WINDOW_BYTES // 2  # larger fragments each fill a message
# The budget for second copies of slices. Larger votes keep the links busy without them.
MAX_REPLICATED_VOTE_BYTES = 48_000
# A delegate keeps 4 bytes a probe of each voter's last vote, so their number is limited.
MAX_BASES_PER_HOLDER = 32
MAX_HELPED_VOTERS_PER_HOLDER = 4  # with more, the slower holders are delegates themselves
PACKET_OVERHEAD_BYTES = 100
WIRE_OVERHEAD_FACTOR = 1.15  # of a long transfer: the headers, and the slow start
STANDBY_CHOICE_COUNT = 5  # a standby delegate is the fastest of this many holders


@dataclass
class _Assignment:
    height: int
    original: Mapping[int, int]  # for the peers that were reachable at the last rebalance
    cell: Cell | None = None
    current: Mapping[int, int] = field(default_factory=dict)  # for `cell`
    large: dict[bool, Mapping[int, int]] = field(default_factory=dict)  # the same, by `is_shared`


# The last one by placement and cell index. A placement of 40,000 peers takes 0.9 MB, so the cache
# must not keep one alive.
_assignments = WeakKeyDictionary[Placement, dict[int, _Assignment]]()


def is_worth_batching(slices: Sequence[bytes]) -> bool:
    return compute_slice_bytes(slices) <= MAX_BATCHED_SLICE_BYTES


def compute_slice_bytes(slices: Sequence[bytes]) -> int:
    """Return the mean size, by which `get_delegates` classifies a vote."""
    return -(-sum(map(len, slices)) // len(slices))


def needs_delegate(member: Member, cell: Cell) -> bool:
    """Return whether `member` uploads one copy of its vote, whatever the vote's size."""
    is_holder = member.index in cell.rule.members
    return not is_holder and (has_low_bandwidth(member) or not member.is_dialable)


def can_disperse_large_vote(member: Member, cell: Cell) -> bool:
    return not (has_low_bandwidth(member) or needs_delegate(member, cell))


def uses_bases(member: Member, cell: Cell) -> bool:
    """Return whether a delegate keeps the vote of `member`, so that the next can be a revision."""
    voter_count = len(cell.holders) + len(cell.other_voters)
    return has_low_bandwidth(member) or voter_count <= MAX_BASES_PER_HOLDER * len(cell.holders)


def is_replicated(slice_bytes: int, slice_count: int) -> bool:
    """Return whether a vote with slices of this size is small enough for standbys to get them."""
    return slice_bytes * slice_count <= MAX_REPLICATED_VOTE_BYTES


def estimate_fragment_seconds(settings: Settings, layout: Layout, peer: int) -> float:
    """Return how long a low-bandwidth server takes to send one fragment; 0 for any other peer.

    Its dispersal is paced, so one fragment is the most that its other messages wait for.
    """
    member = layout.placement.registry.members.get(peer)
    if member is None or not (member.is_dialable and has_low_bandwidth(member)):
        return 0.0
    return estimate_upload_seconds(member, _count_vote_bytes(settings) // layout.slice_count)


def estimate_vote_seconds(settings: Settings, layout: Layout, peer: int) -> float:
    """Return how long the upload of a large vote takes; 0 for a holder, which sends more.

    Only its delegate observes that transfer, and no leader needs an allowance for it.
    """
    member = layout.placement.registry.members.get(peer)
    if member is None or layout.is_holder(peer):
        return 0.0
    return WIRE_OVERHEAD_FACTOR * estimate_upload_seconds(member, _count_vote_bytes(settings))


def _count_vote_bytes(settings: Settings) -> int:
    return settings.probe_count * settings.class_count.bit_length() // 8


def get_delegates(
    layout: Layout, cell: Cell, height: int, slice_bytes: int = 0
) -> Mapping[int, int]:
    """Return the first delegate of each voter that has one, for a vote with such slices.

    The assignment lasts as long as the placement and its leaders, and so do the connections.
    """
    by_cell = _assignments.setdefault(layout.placement, {})
    height -= height % HEIGHTS_PER_ROTATION
    if (entry := by_cell.get(cell.index)) is None or entry.height != height:
        entry = _Assignment(height, assign_delegates(layout.placement, cell.index, height))
        by_cell[cell.index] = entry
    if entry.cell is not cell:
        entry.cell, entry.large = cell, {}
        entry.current = _replace_delegates(entry.original, layout.placement, cell, height)
    if slice_bytes <= MAX_BATCHED_SLICE_BYTES:
        return entry.current
    if (is_shared := slice_bytes <= MAX_SHARED_SLICE_BYTES) not in entry.large:
        entry.large[is_shared] = _assign_large_votes(layout, cell, entry.current, is_shared)
    return entry.large[is_shared]


def iterate_delegates(
    layout: Layout, cell: Cell, height: int, voter: int, slice_bytes: int = 0
) -> Iterator[int]:
    """Yield the holders in the order in which `voter` tries them as its delegate."""
    if (first := get_delegates(layout, cell, height, slice_bytes).get(voter)) is not None:
        yield first
    others = (holder for holder in cell.iterate_holders(voter) if holder != first)
    get_rate = layout.placement.get_rate
    leader = cell.get_first_leader(height)
    nearest = itertools.islice(others, STANDBY_CHOICE_COUNT)
    yield from sorted(nearest, key=lambda h: (h == leader, -get_rate(h).bit_length()))
    yield from others


def list_late_delegates(layout: Layout, cell: Cell, height: int, voter: int) -> list[int]:
    """Return the holders that can share the dispersal of a late vote, fastest first.

    A holder is one of its own delegates, and the first among equally fast ones.
    """
    get_rate, leader = layout.placement.get_rate, cell.get_first_leader(height)
    # `iterate_delegates` alternates between high-bandwidth holders and the others.
    candidates = iterate_delegates(layout, cell, height, voter)
    peers, min_rate = [*itertools.islice(candidates, 2 * STANDBY_CHOICE_COUNT)], get_rate(voter)
    if voter in cell.rule.members:
        peers.insert(0, voter)
    elif needs_delegate(layout.placement.registry.members[voter], cell):
        min_rate = 0
    else:  # it can also disperse the vote alone
        min_rate *= 2
    holders = (p for p in dict.fromkeys(peers) if p != leader and get_rate(p) >= min_rate)
    return sorted(holders, key=lambda peer: -get_rate(peer).bit_length())[:STANDBY_CHOICE_COUNT]


def list_helpers(layout: Layout, cell: Cell, delegate: int) -> list[int]:
    """Return the holders that have no votes to disperse only because `delegate` is faster."""
    if len(cell.other_voters) > MAX_HELPED_VOTERS_PER_HOLDER * len(cell.holders):
        return []
    get_rate, slower_holders = layout.placement.get_rate, cell.holders[cell.high_bandwidth_count :]
    max_rate = get_rate(delegate) // 2
    return [peer for peer in slower_holders if LOW_BANDWIDTH_KBPS <= get_rate(peer) <= max_rate]


def count_first_fragments(
    placement: Placement, delegates: Sequence[int], fragments: Sequence[bytes], lead_seconds: float
) -> int:
    """Return how many `fragments` the first of two `delegates` sends, so that both end together.

    It starts `lead_seconds` before the second, and always sends the slices.
    """
    offsets = list(itertools.accumulate(len(item) + PACKET_OVERHEAD_BYTES for item in fragments))
    first_rate, second_rate = (placement.get_rate(peer) * 1000 / 8 for peer in delegates)
    byte_count = (
        (offsets[-1] + lead_seconds * second_rate) * first_rate / (first_rate + second_rate)
    )
    return max(placement.slice_count, bisect.bisect(offsets, byte_count))


def _exclude_busy_peers(placement: Placement, cell: Cell, busy_peers: Sequence[int]) -> list[int]:
    """Keep one that has so much of the holders' uplink capacity that the others cannot replace it.

    That is half of it, or an eighth if each holder has many voters.
    """
    holders = cell.holders
    has_many_voters = len(cell.other_voters) > MAX_HELPED_VOTERS_PER_HOLDER * len(holders)
    max_kbps = sum(map(placement.get_rate, holders)) / (8 if has_many_voters else 2)
    excluded = [peer for peer in busy_peers if placement.get_rate(peer) <= max_kbps]
    return [peer for peer in holders if peer not in excluded] or list(holders)


def _replace_delegates(
    delegates: Mapping[int, int], placement: Placement, cell: Cell, height: int
) -> Mapping[int, int]:
    """Spread the voters of a delegate that now leads, or is no holder, over the other holders."""
    leader, counts = cell.get_first_leader(height), Counter(delegates.values())
    holders = _exclude_busy_peers(placement, cell, [leader])
    if not counts.keys() - holders:
        return delegates
    rates = {peer: placement.get_rate(peer) for peer in holders}
    replaced = dict(delegates)
    for voter, delegate in delegates.items():
        if delegate not in rates:
            replaced[voter] = min(rates, key=lambda peer: (counts[peer] + 2) / rates[peer])
            counts[replaced[voter]] += 1
    return replaced


def _assign_large_votes(
    layout: Layout, cell: Cell, delegates: Mapping[int, int], is_shared: bool
) -> Mapping[int, int]:
    """A thin or outbound-only voter keeps its delegate of `delegates`.

    If `is_shared`, each other one gets the delegate that sends least for its rate, labels included.
    It gets none if that would delay the cell. Sizes are in votes, and times in votes per kbit/s.
    """
    members, get_rate = layout.placement.registry.members, layout.placement.get_rate
    assigned = {
        voter: delegate
        for voter, delegate in delegates.items()
        if not can_disperse_large_vote(members[voter], cell)
    }
    if not is_shared or layout.placement.version < 3:
        return assigned
    expansion, counts = len(cell.holders) / cell.slice_count, Counter(assigned.values())
    peers = set(delegates.values()) - delegates.keys()
    heap = [
        ((expansion * (counts[peer] + 2) + _count_children(layout, peer)) / get_rate(peer), peer)
        for peer in peers
    ]
    heapq.heapify(heap)
    voters = sorted(
        (get_rate(v), v) for v in cell.holders + cell.other_voters if v in layout.reachable
    )
    for rate, voter in voters:
        # The slowest voter's upload, or this one's own dispersal, would take that much longer.
        max_time = max(1 / voters[0][0], expansion / rate) - 1 / rate
        while heap and voter not in assigned and voter not in peers:
            load, peer = heapq.heappop(heap)
            time = expansion / get_rate(peer)
            if 2 * rate <= get_rate(peer) and (counts[peer] + 2) * time <= max_time:
                assigned[voter] = peer
                counts[peer] += 1
                heapq.heappush(heap, (load + time, peer))
    return assigned


def _count_children(layout: Layout, peer: int) -> int:
    node = layout.get_node(peer)
    return 0 if node is None else len(layout.tree.get_child_nodes(node))


def assign_delegates(placement: Placement, cell_index: int, height: int) -> Mapping[int, int]:
    """Give each voter, slowest first, the holder that would finish sending its votes first.

    A voter gets none if sending its own is faster. The leader and the proposer have enough to send,
    and normally get no voter. Relaying the labels counts as one vote.
    """
    members, get_rate = placement.members, placement.get_rate
    is_available = members.build_mask(placement.reachable) & members.dialable_mask
    cell = LazyCells(placement, is_available)[cell_index]
    relays = placement.ranked[: placement.relay_count]
    is_relay = np.isin(cell.holders, relays).tolist()
    proposer = placement.ranked[
        (placement.worker_count - 1 - get_proposer_offset(placement, height))
        % placement.worker_count
    ]
    busy_peers = (cell.get_first_leader(height), proposer)
    holders = _exclude_busy_peers(placement, cell, busy_peers)[::-1]
    # (seconds per unit of vote size if it takes one more vote, thin voters, position, all votes).
    # The round waits for the thin voters, so they are spread.
    counts = [1 + is_relay[cell.holders.index(holder)] for holder in holders]
    heap = [((count + 1) / get_rate(holders[i]), 0, i, count) for i, count in enumerate(counts)]
    heapq.heapify(heap)
    delegates: dict[int, int] = {}
    for voter in reversed(cell.holders + cell.other_voters):
        duration, thin_count, position, vote_count = heap[0]
        if needs_delegate(members[voter], cell) or duration <= 1 / get_rate(voter):
            delegates[voter] = holder = holders[position]
            thin_count += placement.version >= 3 and has_low_bandwidth(members[voter])
            duration = (vote_count + 2) / get_rate(holder)
            heapq.heapreplace(heap, (duration, thin_count, position, vote_count + 1))
    return delegates
