"""Which of today's servers work on the votes and vote ids of an earlier height.

A *repairer* is a holder of the current layout. It counts the slices of an absent holder for a fold
or a read. Formats 1 to 6 have also copied fragments to repairers, so a rebuild asks them too.
"""

from collections.abc import Iterator
from itertools import chain, islice

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.layout import Cell, Layout
from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT

# So many peers of each absent holder's ring may do its work.
REPAIRER_CHOICE_COUNT = 3
# Up to this many servers, any of them can have a fragment, and a search asks all.
SMALL_RING_SIZE = 4 * MAXIMUM_FRAGMENT_COUNT
# On a larger ring, a fragment is on one of this many peers.
LARGE_RING_DEPTH = 8
# So many servers store all vote ids of a summed or expired height.
VOTE_ID_REPLICA_COUNT = 16


def iterate_vote_id_replicas(current: Layout, height: int) -> Iterator[int]:
    return islice(current.iterate_repairers(height, 0, 0), VOTE_ID_REPLICA_COUNT)


def iterate_past_repairers(current: Layout, height: int, cell: Cell) -> Iterator[int]:
    """Yield the peers that can have fragments of `cell` of `height` from any earlier repair."""
    yield from iterate_vote_id_replicas(current, height)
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
