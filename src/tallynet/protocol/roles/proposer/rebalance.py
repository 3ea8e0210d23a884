"""When the proposer asks for a new placement. The decision records the answer."""

from msgspec.structs import replace

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.layout import build_layout
from tallynet.protocol.placement.placement import (
    PLACEMENT_VERSION,
    PLACEMENT_VERSION_OF_CLUSTER_7,
    get_uplink_kbps,
)
from tallynet.protocol.placement.redundancy import MAX_DRIFT_PERCENT
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.uplinks import Uplinks, decode_uplinks, encode_uplinks
from tallynet.protocol.versions import VERSION_8

# A rebalance costs each holder of a large fleet about 100 handshakes. So corrected uplink rates
# wait until their share of the peers, times the placement's age in heights, exceeds this.
MAX_CORRECTION_PERCENT = 5
# A peer that is slower than its registered rate can delay every round. Its correction waits only
# until the placement is one height old for each this many peers.
PEERS_PER_CORRECTION_DELAY = 2_500


def plan_rebalance(
    settings: Settings, epoch: Epoch, decision: Decision, uplinks: Uplinks
) -> Decision:
    """Return `decision` with a rebalance and the corrected `uplinks`, if a rebalance is due.

    Otherwise the corrections are dropped. Voters repeat them until the registry has them.
    """
    placement, reachable = epoch.layout.placement, decision.reachable - decision.leaving
    peer_count, age = len(epoch.registry.acceptors), epoch.height + 1 - epoch.placement_height
    changed = (reachable - placement.reachable) | (placement.reachable - reachable)
    version = PLACEMENT_VERSION
    if settings.cluster_version < VERSION_8:
        version = min(version, PLACEMENT_VERSION_OF_CLUSTER_7)
    if (
        decision.is_rebalance
        or placement.has_undersized_cells
        or placement.version <= PLACEMENT_VERSION_OF_CLUSTER_7 < version
        or decision.leaving != epoch.layout.leaving
        or 100 * len(changed) > MAX_DRIFT_PERCENT * peer_count
        or 100 * len(uplinks) * age > MAX_CORRECTION_PERCENT * peer_count
        or (age * PEERS_PER_CORRECTION_DELAY >= peer_count and _has_lower_rate(epoch, uplinks))
        or not build_layout(
            settings, placement, decision.reachable, decision.leaving, decision.demoted
        ).has_enough_replacements()
    ):
        encoded_uplinks = encode_uplinks(decode_uplinks(uplinks))
        return replace(
            decision,
            uplinks=encoded_uplinks,
            is_rebalance_requested=True,
            placement_version=version,
        )
    return decision


def _has_lower_rate(epoch: Epoch, uplinks: Uplinks) -> bool:
    members = epoch.registry.members
    return any(kbps < get_uplink_kbps(members[peer]) for peer, kbps in uplinks.items())
