"""When the proposer asks for a new partition. The decision records the answer."""

from msgspec.structs import replace

from tallynet.protocol.chain.decision import Decision, Uplinks
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.genesis import Settings
from tallynet.protocol.topology.layout import build_layout

# The share of the peers that may have left, returned or corrected their uplink rate.
MAX_DRIFT_PERCENT = 5
# Corrected uplink rates wait until the partition is one height old for each this many peers. In a
# large fleet, some rate changes in every round.
PEERS_PER_CORRECTION_DELAY = 2_500


def plan_rebalance(
    settings: Settings, epoch: Epoch, decision: Decision, uplinks: Uplinks
) -> Decision:
    """Return `decision` with a rebalance and the corrected `uplinks`, if a rebalance is due.

    Otherwise the corrections are dropped. Voters repeat them until the registry has them.
    """
    partition, reachable = epoch.layout.partition, decision.reachable
    peer_count, age = len(partition.ranked), epoch.height + 1 - epoch.partition_height
    changed = (reachable - partition.reachable) | (partition.reachable - reachable)
    if (
        decision.is_rebalance
        or 100 * (len(changed) + len(uplinks)) > MAX_DRIFT_PERCENT * peer_count
        or (uplinks and age * PEERS_PER_CORRECTION_DELAY >= peer_count)
        or not build_layout(settings, partition, reachable).has_enough_replacements()
    ):
        return replace(decision, uplinks=uplinks, is_rebalance_requested=True)
    return decision
