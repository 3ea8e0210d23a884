"""The part of an earlier height's layout that a recovery needs: who held whose votes.

A `Layout` of 40,000 peers has megabytes of arrays, and a round can have any number of aborts.
"""

from functools import reduce
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import QuorumRule
from tallynet.protocol.placement.layout import Layout


class ReleasedCell(NamedTuple):
    cell_index: int
    voters: PeerSet
    rule: QuorumRule  # its members are the holders


class ReleasedLayout:
    def __init__(self, layout: Layout) -> None:
        self.cells = [ReleasedCell(cell.index, cell.voters, cell.rule) for cell in layout.cells]
        self.slice_count = layout.slice_count

    def get_cell(self, voter: int) -> ReleasedCell | None:
        return next((cell for cell in self.cells if voter in cell.voters), None)

    def collect_voters(self, cell_indices: PeerSet) -> PeerSet:
        voters = (cell.voters for cell in self.cells if cell.cell_index in cell_indices)
        return reduce(PeerSet.__or__, voters, NO_PEERS)

    def is_holder(self, peer: int) -> bool:
        return any(peer in cell.rule.members for cell in self.cells)
