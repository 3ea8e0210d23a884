"""Which peers store the fragments of a final round whose holders are gone."""

from collections import Counter
from collections.abc import Iterator
from itertools import islice

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.layout import FALLBACK_CANDIDATE_COUNT, Cell, Layout

# Repair puts a fragment on one of this many peers. It is looked for on twice as many, because peers
# that have joined or returned since then may come first.
REPAIRER_CHOICE_COUNT = 3
REPAIRER_SEARCH_DEPTH = 2 * REPAIRER_CHOICE_COUNT


def assign_repairers(current: Layout, height: int, cell: Cell, absent: PeerSet) -> dict[int, int]:
    """Return the repairer by fragment index, for the `absent` holders of `cell` of `height`.

    Each is the candidate of the `current` layout that has the fewest fragments of the cell.
    """
    # As many fragments may be missing as when a vote is admitted.
    if len(cell.rule.members - absent) >= cell.required_fragment_count:
        return {}
    fragment_counts, repairers = Counter(cell.holders), {}
    for fragment_index, holder in enumerate(cell.holders):
        if holder in absent:
            ring = current.iterate_repairers(height, cell.index, fragment_index)
            repairers[fragment_index] = min(
                islice(ring, REPAIRER_CHOICE_COUNT), key=fragment_counts.__getitem__
            )
            fragment_counts[repairers[fragment_index]] += 1
    return repairers


def iterate_past_repairers(current: Layout, height: int, cell: Cell) -> Iterator[int]:
    """Yield the peers that can have fragments of `cell` of `height` from any earlier repair."""
    for fragment_index in range(len(cell.holders)):
        repairers = current.iterate_repairers(height, cell.index, fragment_index)
        yield from islice(repairers, REPAIRER_SEARCH_DEPTH)
    yield from islice(current.leaving, FALLBACK_CANDIDATE_COUNT)
    # Joins can push the repairers of a smaller network beyond the search depth. Those have the
    # lowest indices.
    is_dialable = current.placement.is_dialable
    inbound_peers = (peer for peer in current.reachable if is_dialable[peer])
    yield from islice(inbound_peers, FALLBACK_CANDIDATE_COUNT)
