"""Which peers relay, and with which share of the children."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.placement import (
    Indices,
    Mask,
    Placement,
)
from tallynet.protocol.placement.relay_tree import RelayTree

# Every relay waits for the root, so its fan-out follows a lack of servers only up to this factor.
MAX_ROOT_FANOUT_FACTOR = 2
MIN_CHILD_COUNT = 4  # of a further relay; fewer are not worth its slower hops
# The proposer relays too if the top level leaves it this much of all relays' capacity.
MIN_ROOT_PERCENT = 3
_IDLE_KBPS = 1  # an inner node with this rate gets no children

_build_tree = lru_cache(maxsize=2)(RelayTree)


def plan_relay_tree(
    settings: Settings, placement: Placement, owners: Indices, is_available: Mask, root_node: int
) -> RelayTree:
    """`owners` has the ordinals at the holders' positions in the layout.

    `root_node` is the position of the first proposer. It matters only if servers are scarce.
    """
    planned = placement.list_rates(placement.ranked_ordinals[: len(owners)])
    actual = placement.list_rates(owners)
    node_count, worker_count = len(placement.registry.acceptors), placement.worker_count
    count = min(placement.relay_count, (node_count - 1) // settings.relay_fanout)
    max_top_count = min(placement.relay_fanout, MAX_ROOT_FANOUT_FACTOR * settings.relay_fanout)
    if count and placement.has_few_servers:
        # The servers' uplinks limit the delivery. So all holders relay, except for the leaders and
        # those with too small a share.
        is_idle = node_count * planned < MIN_CHILD_COUNT * planned.sum()
        is_idle[len(owners) - placement.cell_count * placement.leader_count :] = True
        is_idle[:count], is_idle[root_node] = False, True
        planned[is_idle] = _IDLE_KBPS
        actual[count:][~is_available[owners[count:]]] = _IDLE_KBPS
        total_kbps = int(planned.sum() + actual[root_node])
        root_kbps = min(int(actual[root_node]), max(1, max_top_count * total_kbps // node_count))
        if 100 * (spare_kbps := actual[root_node] - root_kbps) >= MIN_ROOT_PERCENT * total_kbps:
            planned[root_node] = spare_kbps
        count = 1 + int(np.flatnonzero(planned > _IDLE_KBPS).max(initial=0))
    else:
        planned, actual = _round_rates(planned), _round_rates(actual)
        proposers = worker_count - 1 - np.array(placement.proposer_offsets[:worker_count])
        root_kbps = int(planned[proposers].mean())
    return _build_tree(
        node_count,
        max_top_count,
        root_kbps,
        tuple(planned[:count].tolist()),
        tuple(actual[:count].tolist()),
    )


def _round_rates(kbps: NDArray[np.int64]) -> NDArray[np.int64]:
    """Keep the two highest bits, so that a spare with a similar rate changes no edge."""
    shifts = np.maximum(0, np.frexp(kbps)[1] - 2)
    rounded: NDArray[np.int64] = kbps >> shifts << shifts
    return rounded
