"""Which peers store the fragments of a final round today: a pure function of the chain.

A holder keeps its fragment while it is present. *Repairers* take the fragments of the others, and
further parity, until the round survives the tolerated loss of today's peers.
"""

import math
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain, islice

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.protocol.placement.placement import LOSS_MARGIN_DEVIATIONS, TOLERATED_LOSS_PERCENT
from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT

# So many peers of each absent holder's ring may do its work in a read, before any repair.
REPAIRER_CHOICE_COUNT = 3
# Up to this many servers, any of them can be a fragment's repairer, and a search asks all.
SMALL_RING_SIZE = 4 * MAXIMUM_FRAGMENT_COUNT
# On a larger ring, one of this many peers almost always has no other fragment of the cell.
LARGE_RING_DEPTH = 8
# Where servers are scarce, the tolerated loss is at most this share of them.
MAX_SERVER_LOSS_PERCENT = 75
# So many servers store all vote ids of an expired round.
ARCHIVIST_COUNT = 16


@dataclass(frozen=True)
class RepairView:
    """What the assignment depends on at the current height. Equal views assign alike."""

    layout: Layout = field(compare=False)
    available: PeerSet  # the servers that the last decision lists as reachable and not leaving
    present: PeerSet  # those, and the servers that have been unreachable only briefly
    ring: PeerSet  # the available servers that can be repairers
    tolerated_count: int  # of the always-on peers: the loss that a round must survive
    reachable_count: int  # of the always-on peers
    cell_count: int  # as if all of `present` were reachable
    slice_count: int

    @property
    def ring_depth(self) -> int:
        """The number of candidates for each fragment."""
        return len(self.ring) if len(self.ring) <= SMALL_RING_SIZE else LARGE_RING_DEPTH

    def compute_loss_count(self, old_cell_count: int) -> int:
        """Return how many of the peers that store an old cell the tolerated loss can take.

        The loss may fall entirely on the peers of that time, which `old_cell_count` cells share.
        """
        cell_count = min(old_cell_count, self.cell_count)
        server_count = len(self.ring) // cell_count
        loss_count = min(
            self.tolerated_count // cell_count,
            server_count * MAX_SERVER_LOSS_PERCENT // 100,
            server_count - self.slice_count,  # what a new round survives
        )
        return min(max(1, loss_count), len(self.ring) - 1)

    def compute_random_loss_count(self, peer_count: int) -> int:
        """Return how many of `peer_count` peers a random loss among the reachable ones can take."""
        total, lost = self.reachable_count, min(self.tolerated_count, self.reachable_count)
        variance = peer_count * lost * (total - lost) * max(0, total - peer_count)
        margin = math.isqrt(LOSS_MARGIN_DEVIATIONS**2 * variance // total**3)
        return min(peer_count * lost // total + margin, self.compute_loss_count(1))


@lru_cache(maxsize=2)
def build_repair_view(layout: Layout, recently_reachable: PeerSet) -> RepairView:
    placement = layout.placement
    servers = placement.servers - layout.leaving
    available, present = servers & layout.reachable, servers & recently_reachable
    always_on = placement.registry.acceptors - layout.leaving
    cell_count = max(1, round(placement.cell_count * len(present) / max(1, len(available))))
    return RepairView(
        layout,
        available,
        present,
        layout.repairers,
        len(placement.registry.acceptors) * TOLERATED_LOSS_PERCENT // 100,
        max(1, len(always_on & layout.reachable)),
        cell_count,
        placement.slice_count,
    )


def has_enough_holders(cell: Cell, holder_count: int, loss_count: int) -> bool:
    """As many fragments may be missing as when a vote is admitted."""
    return holder_count >= max(cell.required_fragment_count, cell.slice_count + loss_count)


def count_surviving_fragments(loads: Counter[int], lost_count: int) -> int:
    """`loads` has each peer's number of fragments. The `lost_count` highest are lost."""
    return sum(sorted(loads.values(), reverse=True)[lost_count:])


@lru_cache(maxsize=4)
def assign_stored_fragments(
    view: RepairView, height: int, cell: Cell, cell_count: int, reachable: PeerSet
) -> Mapping[int, int]:
    """Return the peer for each fragment index that is stored of `cell`, one of `cell_count`.

    `reachable` is from the decision of `height`. A holder that it omits may have no fragment, and
    fetches its own only if the others are too few: each can cost the rebuild of a whole vote.
    """
    loss_count, slice_count = view.compute_loss_count(cell_count), cell.slice_count
    informed = view.present & reachable
    for holders in (informed, informed | view.available):
        peers = {index: peer for index, peer in enumerate(cell.holders) if peer in holders}
        if has_enough_holders(cell, len(peers), loss_count):
            return peers
    loads = Counter(peers.values())
    for index in range(MAXIMUM_FRAGMENT_COUNT):
        if index in peers:
            continue
        if index >= len(cell.holders):
            lost_count = max(loss_count, view.compute_random_loss_count(len(loads)))
            if count_surviving_fragments(loads, lost_count) >= slice_count:
                break
        candidates = view.layout.iterate_repairers(height, cell.index, index)
        peers[index] = _select_least_loaded(islice(candidates, view.ring_depth), loads)
        loads[peers[index]] += 1
    return peers


def iterate_archivists(current: Layout, height: int) -> Iterator[int]:
    return islice(current.iterate_repairers(height, 0, 0), ARCHIVIST_COUNT)


def iterate_past_repairers(current: Layout, height: int, cell: Cell) -> Iterator[int]:
    """Yield the peers that can have fragments of `cell` of `height` from any earlier repair."""
    yield from iterate_archivists(current, height)
    if len(current.repairers) > SMALL_RING_SIZE:
        indices = range(MAXIMUM_FRAGMENT_COUNT)
        rings = [current.iterate_repairers(height, cell.index, index) for index in indices]
        for _ in range(LARGE_RING_DEPTH):
            yield from map(next, rings)
    yield from iterate_earlier_servers(current)


def iterate_earlier_servers(current: Layout) -> Iterator[int]:
    """Yield the leaving servers, and the others with the lowest indices; the reachable ones first.

    Those are all servers of a small network, also after joins have made it a large one.
    """
    servers = current.placement.servers
    oldest = PeerSet.from_indices(islice(servers - current.leaving, SMALL_RING_SIZE))
    leaving = servers & current.leaving
    reachable = current.reachable
    return chain(leaving & reachable, oldest & reachable, (leaving | oldest) - reachable)


def _select_least_loaded(candidates: Iterator[int], loads: Counter[int]) -> int:
    """Return the first candidate with the fewest fragments. Most searches end early."""
    loaded = []
    for peer in candidates:
        if not loads[peer]:
            return peer
        loaded.append(peer)
    return min(loaded, key=loads.__getitem__)
