"""Names the members of a set by their positions in a list of peers that both sides know.

A cell or a subtree is scattered over the peer indices. By index, a set of 100 of 40,000 peers takes
400 bytes; by position it takes 13, and it cannot name a peer outside the list.
"""

import numpy as np

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import Indices
from tallynet.protocol.records.serialization import RemoteProtocolError

_SHORT_LIST_LENGTH = 16  # up to this, a loop is faster than NumPy on cold caches


class Subset:
    def __init__(self, peers: Indices) -> None:
        self.peers = peers

    @classmethod
    def from_cells(cls, layout: Layout, cells: PeerSet) -> "Subset":
        """List the voters of `cells` that have a rank, in ascending order."""
        check_set_limit(cells, len(layout.cells), "cell indices")
        is_voter = cells.build_mask(len(layout.cells))[layout.placement.cell_indices]
        return cls(layout.placement.members.peers[is_voter])

    @classmethod
    def from_subtree(cls, layout: Layout, node: int) -> "Subset":
        """List the owners of `node` and of the nodes below it, level by level."""
        layout.tree.check_node(node)
        return cls(np.asarray(layout.ranked)[layout.tree.list_subtree(node)])

    def pack_set(self, peers: PeerSet) -> PeerSet:
        """Return the positions of those of `peers` that are in the list."""
        if peers and len(self.peers) <= _SHORT_LIST_LENGTH:
            return PeerSet(sum(1 << i for i, peer in enumerate(self.peers.data) if peer in peers))
        return peers and PeerSet.from_mask(peers.test_indices(self.peers))

    def unpack_set(self, positions: PeerSet) -> PeerSet:
        if not positions:
            return positions
        check_set_limit(positions, len(self.peers), "positions")
        if len(self.peers) <= _SHORT_LIST_LENGTH:
            return PeerSet.from_indices(p for i, p in enumerate(self.peers.data) if i in positions)
        return PeerSet.from_array(self.peers[positions.build_mask(len(self.peers))])

    def build_set(self) -> PeerSet:
        return self.unpack_set(PeerSet.from_range(0, len(self.peers)))


def check_set_limit(indices: PeerSet, limit: int, name: str) -> None:
    if indices.index_limit > limit:
        highest = indices.index_limit - 1
        raise RemoteProtocolError(f"a set has {highest}; expected {name} below {limit}")
