"""The peers that were removed recently, and that may only have been cut off."""

from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History


class RecentRemovals(NamedTuple):
    has_intermittent_peers: bool  # at any of the counted heights
    silent_count: int  # of removed peers that had been registered
    has_later_joins: bool  # whether a peer has joined with or after the first of those removals
    expired_count: int  # of the phones that the last decided round has expired, and are not back


def count_recent_removals(history: History) -> RecentRemovals:
    """Count from the start of the last decided round, including the peers that have joined since.

    That round's votes prove that the deciding peers were connected to a majority at its start or
    later. A confirmed loss does not count.
    """
    registry = history.epoch.registry
    first_height = history.list_heights(history.last_final_round).start
    silent = joined = expired = NO_PEERS
    has_intermittent_peers, has_later_joins = registry.has_intermittent_peers, False
    for decision in map(history.get_decision, range(first_height, history.height)):
        unconfirmed = (item.index for item in decision.removals if not item.is_loss_confirmed)
        silent |= PeerSet.from_indices(unconfirmed) - decision.reachable
        joined |= PeerSet.from_indices(member.index for member in decision.joins)
        has_intermittent_peers |= any(member.is_intermittent for member in decision.joins)
        has_later_joins |= bool(silent and decision.joins)
        expired |= decision.expired_phones
    earlier = history.build_epoch(first_height).registry if silent else registry
    return RecentRemovals(
        has_intermittent_peers or earlier.has_intermittent_peers or bool(expired),
        len(silent & (earlier.indices | joined)),
        has_later_joins,
        len(expired - registry.indices),
    )
