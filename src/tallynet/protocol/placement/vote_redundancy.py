"""Whether the holders of a cell's votes survive the tolerated loss of today's peers."""

from typing import NamedTuple

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import count_required_fragments
from tallynet.protocol.placement.redundancy import find_required_servers
from tallynet.protocol.placement.tolerated_loss import ToleratedLoss, build_tolerated_loss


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
        self._members = placement.registry.table
        self._present = servers & recently_reachable  # those that count as having their disks
        # For those, `SilentServers` reports every round that has unsummed votes.
        self._server_count = len(servers - find_required_servers(layout))
        self._reachable_count = len((acceptors - layout.leaving) & layout.reachable)
        self._cell_count = placement.cell_count
        # As if all of `_present` were reachable.
        ratio = len(self._present) / max(1, len(servers & layout.reachable))
        self._has_one_cell = round(placement.cell_count * ratio) <= 1

    def find_weak_cell(self, stored: HolderSets, silent: PeerSet = NO_PEERS) -> PeerSet | None:
        """Return the holders of a cell that lacks full redundancy without `silent`, if any."""
        present = self._present - silent
        loss = build_tolerated_loss(self._members, present, self._server_count)
        for holders in stored.cells.values():
            available = (holders & present) - stored.absent
            count = self._count_survivors(loss, available, len(holders), stored.cell_count)
            if count < stored.slice_count:
                return holders
        return None

    def _count_survivors(
        self, loss: ToleratedLoss, available: PeerSet, holder_count: int, cell_count: int
    ) -> int:
        """A vote can be admitted without the fragments of some holders, which none reports."""
        count, admitted_count = len(available), count_required_fragments(holder_count)
        holders = available.build_array().astype(np.int32)[None]
        is_only_cell = self._has_one_cell or cell_count == 1
        counts = [loss.count_survivors(holders, holder_count - admitted_count, is_only_cell)]
        if cell_count < self._cell_count:  # the loss may take only the peers of that time
            counts.append(count - loss.server_count // cell_count)
        if count < admitted_count:  # the placement's margin for a random loss no longer applies
            counts.append(count - loss.count_random_losses(count, self._reachable_count))
        return min(counts)
