"""The peers that were removed recently, and that may only have been cut off."""

from typing import NamedTuple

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
    registry, changes = history.epoch.registry, history.recent_changes.changes
    first_height = history.list_heights(history.last_final_round).start
    earlier = history.build_registry(first_height) if changes.silent else registry
    has_phones = registry.has_intermittent_peers or earlier.has_intermittent_peers
    return RecentRemovals(
        has_phones or changes.has_phone_joins or bool(changes.expired),
        len((changes.silent & earlier.indices) | (changes.silent & changes.joined)),
        changes.has_later_joins,
        len(changes.expired - registry.indices),
    )
