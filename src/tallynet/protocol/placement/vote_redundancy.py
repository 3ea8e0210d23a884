"""Whether the holders of a cell's votes survive the tolerated loss of today's peers."""

import math
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import (
    LOSS_MARGIN_DEVIATIONS,
    TOLERATED_LOSS_PERCENT,
    count_required_fragments,
)
from tallynet.protocol.placement.repairers import MAX_SERVER_LOSS_PERCENT


class HolderSets(NamedTuple):
    """The part of a height's layout that determines the redundancy of its votes."""

    cells: dict[int, PeerSet]  # the holders, by cell index
    cell_count: int  # `cells` omits those without a listed vote
    slice_count: int
    absent: PeerSet = NO_PEERS  # as the height's decision lists them; they may have missed votes

    @classmethod
    def from_layout(cls, layout: Layout) -> "HolderSets":
        cells = {cell.index: cell.rule.members for cell in layout.cells}
        return cls(cells, len(cells), layout.slice_count)


class VoteRedundancy:
    """The tolerated loss at the height of `layout`."""

    def __init__(self, layout: Layout, recently_reachable: PeerSet) -> None:
        placement = layout.placement
        servers, acceptors = placement.servers - layout.leaving, placement.registry.acceptors
        self._present = servers & recently_reachable  # those that count as having their disks
        self._ring = layout.repairers
        self._tolerated_count = len(acceptors) * TOLERATED_LOSS_PERCENT // 100
        self._reachable_count = max(1, len((acceptors - layout.leaving) & layout.reachable))
        # As if all of `_present` were reachable.
        ratio = len(self._present) / max(1, len(servers & layout.reachable))
        self._cell_count = max(1, round(placement.cell_count * ratio))
        self._slice_count = placement.slice_count

    def find_weak_cell(self, stored: HolderSets, silent: PeerSet = NO_PEERS) -> PeerSet | None:
        """Return the holders of a cell that lacks full redundancy without `silent`, if any."""
        loss_count = self._count_cell_losses(stored.cell_count)
        # A decision that omits the silent servers sets the same limit.
        max_loss_count = max(1, len(self._ring - silent) * MAX_SERVER_LOSS_PERCENT // 100)
        available = self._present - silent - stored.absent
        for holders in stored.cells.values():
            count, lost_count = len(holders & available), loss_count
            if count < len(holders):
                # A vote can be admitted without the fragments of some holders.
                required_count = count_required_fragments(len(holders))
                lost_count = min(loss_count, max_loss_count) + len(holders) - required_count
                if count < required_count:
                    random_count = min(self._count_random_losses(count), max_loss_count)
                    lost_count = max(lost_count, random_count)
            if count - lost_count < stored.slice_count:
                return holders
        return None

    def _count_cell_losses(self, old_cell_count: int) -> int:
        """Return how many holders of one cell the tolerated loss can take.

        The loss may fall entirely on the peers of that time, which `old_cell_count` cells share.
        """
        cell_count = min(old_cell_count, self._cell_count)
        server_count = len(self._ring) // cell_count
        loss_count = min(
            self._tolerated_count // cell_count,
            server_count * MAX_SERVER_LOSS_PERCENT // 100,
            server_count - self._slice_count,  # what a new round survives
        )
        return min(max(1, loss_count), len(self._ring) - 1)

    def _count_random_losses(self, peer_count: int) -> int:
        """Return how many of `peer_count` peers a random loss among the reachable ones can take."""
        total, lost = self._reachable_count, min(self._tolerated_count, self._reachable_count)
        variance = peer_count * lost * (total - lost) * max(0, total - peer_count)
        margin = math.isqrt(LOSS_MARGIN_DEVIATIONS**2 * variance // total**3)
        return min(peer_count * lost // total + margin, self._count_cell_losses(1))
