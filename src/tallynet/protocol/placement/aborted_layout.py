"""The part of an aborted attempt's layout that a carry-over needs: who held whose votes.

A `Layout` of 40,000 peers has megabytes of arrays, and a round can have any number of aborts.
"""

from typing import NamedTuple

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import QuorumRule
from tallynet.protocol.placement.layout import Layout


class AbortedCell(NamedTuple):
    cell_index: int
    voters: PeerSet
    rule: QuorumRule  # its members are the holders


class AbortedLayout:
    def __init__(self, layout: Layout) -> None:
        self.cells = [AbortedCell(cell.index, cell.voters, cell.rule) for cell in layout.cells]
        self.servers = layout.fleet_rule.servers

    def get_cell(self, voter: int) -> AbortedCell | None:
        return next((cell for cell in self.cells if voter in cell.voters), None)

    def is_holder(self, peer: int) -> bool:
        return any(peer in cell.rule.members for cell in self.cells)
