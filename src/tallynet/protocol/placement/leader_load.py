"""Whether an uplink suffices to lead a cell, whose voters all exchange messages with its leader."""

from collections.abc import Sequence

from tallynet.protocol.placement.placement import Placement

# For each acceptor with a pending vote: the pongs, the acknowledgements of its lease renewals, its
# admission and its part of the batches.
LEADER_KBPS_PER_VOTER = 2


def compute_leader_load(acceptor_count: int, uplink_kbps: int) -> float:
    """Return the share of the uplink that the role can need. Above 1, the leader is too slow."""
    return LEADER_KBPS_PER_VOTER * acceptor_count / uplink_kbps


def find_slow_leaders(
    placement: Placement, holders: Sequence[int], acceptor_count: int
) -> frozenset[int]:
    """Return the high-bandwidth holders that are too slow to lead, if one is twice as fast."""
    if placement.version < 3:
        return frozenset()
    rates = {peer: placement.get_rate(peer) for peer in holders[: placement.high_bandwidth_count]}
    max_rate = max(rates.values())
    return frozenset(
        peer
        for peer, rate in rates.items()
        if 2 * rate <= max_rate and compute_leader_load(acceptor_count, rate) > 1
    )
