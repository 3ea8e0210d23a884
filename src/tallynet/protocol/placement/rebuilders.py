"""Which holders rebuild the large votes of the current height, and whose fragments they use.

A rebuild takes a fragment from half of the holders, and gives a slice to each substitute. So a few
fast holders each rebuild the votes of consecutive voters, and ask the same holders for all of them.
One frame then carries the fragments of several votes. See journal/decisions/restores.md.
"""

import itertools
from collections.abc import Iterator
from weakref import WeakKeyDictionary

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.layout import Cell, rotate_items
from tallynet.protocol.placement.placement import Placement, mix_integers

# A rebuilder's uplink needs this long for the whole votes of its voters. If 30% of the holders are
# lost, it sends 30% of the slices of at most 30% of those votes, in a tenth of this time.
GROUP_UPLOAD_SECONDS = 1.8

_splits = WeakKeyDictionary[Cell, tuple[list[int], list[int]]]()


def _split_holders(placement: Placement, cell: Cell) -> tuple[list[int], list[int]]:
    """Return the holders with over half of the rate of a high-bandwidth one, and the others.

    The leaders are among the others, since their links are busy.
    """
    if cell not in _splits:
        get_rate, stop, holders = placement.get_rate, cell.high_bandwidth_count, cell.holders
        leaders = holders[stop - cell.leader_count : stop]
        max_rate = get_rate(holders[min(stop, len(holders)) // 2]) // 2
        fast = [peer for peer in holders if get_rate(peer) > max_rate and peer not in leaders]
        _splits[cell] = (fast, [peer for peer in holders if peer not in fast])
    return _splits[cell]


def iterate_rebuilders(
    settings: Settings, placement: Placement, cell: Cell, voter: int
) -> Iterator[int]:
    """Yield every holder. The first ones of the groups are evenly spaced among the fast holders."""
    fast, others = _split_holders(placement, cell)
    vote_bits = settings.probe_count * settings.class_count.bit_length()
    group_bits = GROUP_UPLOAD_SECONDS * 1000 * placement.get_rate(fast[len(fast) // 2])
    group_size = max(1, int(group_bits / vote_bits))
    group = len(cell.voters & PeerSet.from_range(0, voter)) // group_size
    group_count = -(-len(cell.voters) // group_size)
    offset = group * len(fast) // group_count
    return itertools.chain(rotate_items(fast, offset), rotate_items(others, group))


def iterate_fragment_sources(placement: Placement, cell: Cell, rebuilder: int) -> Iterator[int]:
    """Yield every holder, the fast ones first. Each rebuilder begins with different ones."""
    for holders in _split_holders(placement, cell):
        yield from rotate_items(holders, mix_integers(rebuilder))
