"""What a layout's holders must store to survive the tolerated loss, and which servers it needs."""

import bisect
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.protocol.placement.tolerated_loss import (
    ToleratedLoss,
    build_tolerated_loss,
    count_lost_peers,
    count_lost_servers,
)

# The share of the peers that may have left or returned. A live fleet misses some 5% in each round,
# and other ones each time, which makes a drift of 10%.
MAX_DRIFT_PERCENT = 15


class StorageRequirement(NamedTuple):
    """Counts of the holders that have their own fragment of a vote."""

    # Below it, the vote lacks full redundancy. It exceeds the holders if every vote does.
    minimum_count: int
    # Below it, the log names the holders that lack a fragment. `VoteRedundancy` relies on that.
    assumed_count: int


@lru_cache(maxsize=2)
def find_required_servers(layout: Layout) -> PeerSet:
    """Return the absent servers if their return raises the tolerated loss beyond the parity."""
    servers = layout.fleet_rule.servers - layout.leaving
    loss = _build_loss(layout, servers)
    present_count = len(servers & layout.reachable)
    if loss.server_count == count_lost_servers(len(layout.fleet_rule.members), present_count):
        return NO_PEERS
    is_survived = all(
        _is_survived(layout, c, loss, c.required_fragment_count) for c in layout.cells
    )
    return NO_PEERS if is_survived else servers & layout.absent


def find_unused_servers(layout: Layout, running: PeerSet) -> PeerSet:
    """Return the absent servers of `running` if they are many, and a cell needs them.

    A loss of 30% of the servers could otherwise take half of its holders, which aborts the attempt.
    """
    servers = layout.fleet_rule.servers - layout.leaving
    returned = servers & layout.absent & running
    is_many = len(returned) > 1 and 100 * len(returned) > MAX_DRIFT_PERCENT * len(servers)
    # Among several cells, such a loss is uneven.
    is_exposed = len(layout.cells) > 1 or 2 * count_lost_peers(len(servers)) >= len(
        layout.repairers
    )
    return returned if is_many and is_exposed else NO_PEERS


def has_most_holders(layout: Layout, peers: PeerSet) -> bool:
    """Otherwise a layout of `peers` may be unable to reach the votes of `layout`."""
    return 2 * len(layout.repairers & peers) > len(layout.repairers)


@lru_cache(maxsize=4)  # each entry keeps a layout, which has megabytes in a large fleet
def compute_storage_requirement(layout: Layout, cell: Cell) -> StorageRequirement:
    """The absent servers count toward the loss, unless they would report their return."""
    servers, holder_count = layout.fleet_rule.servers - layout.leaving, len(cell.holders)
    loss, count = _build_loss(layout, servers), cell.required_fragment_count
    if not _is_survived(layout, cell, loss, count):
        loss = _build_loss(layout, servers & layout.reachable)
    counts = range(holder_count + 1)
    minimum = bisect.bisect_left(counts, True, key=partial(_is_survived, layout, cell, loss))
    return StorageRequirement(minimum, count if minimum <= count else holder_count)


@lru_cache(maxsize=4)
def is_cell_too_small(layout: Layout, holder_count: int) -> bool:
    """Return whether a random loss at the height of `layout` can take all `holder_count` holders.

    Only the status depends on this: a fold for each vote of such a cell would never end.
    """
    loss = _build_loss(layout, layout.fleet_rule.servers - layout.leaving)
    return loss.count_random_cell_losses(holder_count) >= holder_count


def _build_loss(layout: Layout, running: PeerSet) -> ToleratedLoss:
    present = layout.reachable - layout.leaving
    return build_tolerated_loss(layout.placement.registry.table, present, len(running))


def _is_survived(layout: Layout, cell: Cell, loss: ToleratedLoss, stored_count: int) -> bool:
    holders, missing_count = np.array([cell.holders], np.int32), len(cell.holders) - stored_count
    return loss.count_survivors(holders, missing_count, len(layout.cells) == 1) >= cell.slice_count
