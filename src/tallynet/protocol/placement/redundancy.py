"""Whether an outage has left a layout with less redundancy than all registered servers give."""

from functools import lru_cache

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.protocol.placement.placement import TOLERATED_LOSS_PERCENT, count_required_fragments
from tallynet.protocol.placement.repairers import MAX_SERVER_LOSS_PERCENT


@lru_cache(maxsize=2)
def find_required_servers(layout: Layout) -> PeerSet:
    """Return the absent servers if the redundancy needs them: each then gets a share on its return.

    As at a vote's admission, a twelfth of the redundancy may be missing. With several cells, the
    redundancy is that of each cell, which an outage does not shrink.
    """
    servers = layout.fleet_rule.servers - layout.leaving
    absent = servers & layout.absent
    if not absent or len(layout.cells) > 1:
        return NO_PEERS
    required_count = count_required_fragments(_count_tolerated_losses(layout, len(servers)))
    is_reduced = _count_tolerated_losses(layout, len(servers - absent)) < required_count
    return absent if is_reduced else NO_PEERS


def lacks_redundancy(layout: Layout, server: int) -> bool:
    """Return whether `server` has no share but needs one, or is the only one that has a share."""
    required = find_required_servers(layout)
    return server in required or (bool(required) and len(layout.repairers) == 1)


def has_most_holders(layout: Layout, peers: PeerSet) -> bool:
    """Otherwise a layout of `peers` may be unable to reach the votes of `layout`."""
    return 2 * len(layout.repairers & peers) > len(layout.repairers)


def count_tolerated_holders(layout: Layout, cell: Cell) -> int:
    """Return how many holders of `cell` the tolerated loss can take."""
    holder_count = len(cell.holders)
    return min(_count_tolerated_losses(layout, holder_count), holder_count - cell.slice_count)


def count_required_holders(layout: Layout, cell: Cell) -> int:
    """Return how many holders must store their fragment for a vote to have full redundancy."""
    count = cell.slice_count + count_tolerated_holders(layout, cell)
    return min(count, cell.required_fragment_count)


def _count_tolerated_losses(layout: Layout, server_count: int) -> int:
    loss_count = min(
        len(layout.fleet_rule.members) * TOLERATED_LOSS_PERCENT // 100 // len(layout.cells),
        server_count * MAX_SERVER_LOSS_PERCENT // 100,
    )
    return min(max(1, loss_count), server_count - 1)
