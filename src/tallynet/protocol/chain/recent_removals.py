"""The peers that were removed recently, and that may only have been cut off."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History


def count_recent_removals(history: History) -> tuple[bool, int]:
    """Return whether the fleet had intermittent peers, and how many silent ones it has removed.

    Both count from the start of the last decided round. Its votes prove that the deciding peers
    were connected to a majority at that time or later. A confirmed loss does not count.
    """
    registry = history.epoch.registry
    first_height = history.list_heights(history.last_final_round).start
    silent = NO_PEERS
    for decision in map(history.get_decision, range(first_height, history.height)):
        unconfirmed = (item.index for item in decision.removals if not item.is_loss_confirmed)
        silent |= PeerSet.from_indices(unconfirmed) - decision.reachable
    earlier = history.build_epoch(first_height).registry if silent else registry
    has_intermittent_peers = any(item.has_intermittent_peers for item in (earlier, registry))
    return has_intermittent_peers, len(silent & earlier.indices)
