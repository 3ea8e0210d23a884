"""Which peers relay, and with which share of the children."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.placement import (
    MAX_FANOUT_FACTOR,
    Indices,
    Mask,
    Placement,
)
from tallynet.protocol.placement.relay_tree import RelayTree

# Every relay waits for the root, so its fan-out follows a lack of servers only up to this factor.
MAX_ROOT_FANOUT_FACTOR = 2
MIN_CHILD_COUNT = 4  # of a further relay; fewer are not worth its slower hops
_IDLE_KBPS = 1  # an inner node with this rate gets no children

_build_tree = lru_cache(maxsize=2)(RelayTree)


def plan_relay_tree(
    settings: Settings, placement: Placement, owners: Indices, is_available: Mask
) -> RelayTree:
    """`owners` has the ordinals at the holders' positions in the layout.

    If servers are scarce, the placement's relays have very many children. The other holders then
    relay too, except for the proposers, the leaders and those with too small a share.
    """
    planned = _round_rates(placement.list_rates(placement.ranked_ordinals[: len(owners)]))
    actual = _round_rates(placement.list_rates(owners))
    node_count, worker_count = len(placement.registry.acceptors), placement.worker_count
    count = min(placement.relay_count, (node_count - 1) // settings.relay_fanout)
    proposers = worker_count - 1 - np.array(placement.proposer_offsets[:worker_count])
    root_kbps = int(planned[proposers].mean())
    if count and node_count > MAX_FANOUT_FACTOR * settings.relay_fanout * (count + 1):
        is_idle = node_count * planned < MIN_CHILD_COUNT * planned.sum()
        is_idle[proposers] = True
        is_idle[len(owners) - placement.cell_count * placement.leader_count :] = True
        is_idle[:count] = False
        planned[is_idle] = _IDLE_KBPS
        actual[count:][~is_available[owners[count:]]] = _IDLE_KBPS
        count = 1 + int(np.flatnonzero(~is_idle)[-1])
    return _build_tree(
        node_count,
        min(placement.relay_fanout, MAX_ROOT_FANOUT_FACTOR * settings.relay_fanout),
        root_kbps,
        tuple(planned[:count].tolist()),
        tuple(actual[:count].tolist()),
    )


def _round_rates(kbps: NDArray[np.int64]) -> NDArray[np.int64]:
    """Keep the two highest bits, so that a spare with a similar rate changes no edge."""
    shifts = np.maximum(0, np.frexp(kbps)[1] - 2)
    rounded: NDArray[np.int64] = kbps >> shifts << shifts
    return rounded
