"""The keepers that the chain names at this peer's height."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.placement.keepers import (
    MAX_SMALL_GROUP_SIZE,
    MAX_WHOLE_COPY_COUNT,
    Keepers,
    build_keepers,
    compute_keeper_loss,
)
from tallynet.protocol.placement.tolerated_loss import build_tolerated_loss
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.versions import VERSION_8


def get_remaining_servers(history: History) -> PeerSet:
    return history.epoch.registry.servers - history.epoch.layout.leaving


def get_current_keepers(history: History) -> Keepers:
    """A short absence moves no fragment, unless a removal would leave the others too few."""
    layout, servers = history.epoch.layout, get_remaining_servers(history)
    if len(servers) <= MAX_WHOLE_COPY_COUNT:
        return _build_group(history, servers)
    keepers = _build_group(history, (servers & history.recently_reachable) or servers)
    if layout.leaving and not _allows_removal(history, keepers):
        return _build_group(history, (servers & layout.reachable) or servers)
    return keepers


def get_writing_keepers(history: History) -> Keepers:
    """Return the servers to which new blobs go.

    The sum of a recovered batch needs a majority of all servers, and the round waits for it. So
    those that the chain lists as absent count then, since they may have returned.
    """
    if not history.epoch.ledger.has_recovered_batch:
        return get_current_keepers(history)
    return _build_group(history, get_remaining_servers(history))


def find_required_keepers(history: History) -> PeerSet:
    """Return the servers that are too long absent to be keepers, if the sums need their return."""
    if not (history.last_final_round or history.recorded_sums):
        return NO_PEERS
    servers, keepers = get_remaining_servers(history), get_current_keepers(history)
    absent = servers - keepers.servers
    is_large = len(keepers.servers) > MAX_SMALL_GROUP_SIZE  # otherwise each server is a keeper
    if absent and is_large and _survives_loss(history, keepers, len(servers)):
        return NO_PEERS
    return absent


def has_too_few_keepers(history: History) -> bool:
    """In cluster version 7, a large group ignores that absences concentrate the loss on it."""
    if not history.recorded_sums or history.epoch.settings.cluster_version >= VERSION_8:
        return False
    keepers = get_current_keepers(history)
    is_reduced = keepers.servers != get_remaining_servers(history)
    return is_reduced and not _survives_loss(history, keepers, len(keepers.servers))


def _allows_removal(history: History, keepers: Keepers) -> bool:
    """Return whether the shares of the reachable `keepers` can replace those of leaving servers."""
    if history.epoch.settings.cluster_version < VERSION_8:
        return False
    absent = keepers.servers & history.epoch.layout.absent
    is_single = len(absent) <= 1 and len(keepers.servers) > MAX_WHOLE_COPY_COUNT
    return is_single or not keepers.find_essential_keepers(absent)


def _survives_loss(history: History, keepers: Keepers, running_count: int) -> bool:
    registry, count = history.epoch.registry, len(keepers.servers)
    percent = compute_keeper_loss(registry, keepers.servers).server_percent
    max_count = build_tolerated_loss(registry.table, keepers.servers, running_count).server_count
    return keepers.survives_loss(min(compute_fraction(count, percent), max_count))


def _build_group(history: History, servers: PeerSet) -> Keepers:
    epoch = history.epoch
    exposed = servers if epoch.settings.cluster_version >= VERSION_8 else epoch.registry.servers
    return build_keepers(servers, compute_keeper_loss(epoch.registry, exposed))


def has_server_majority(history: History, peers: PeerSet) -> bool:
    """Without one, `peers` may be unable to store the sum of a recovered batch."""
    servers = get_remaining_servers(history)
    return 2 * len(servers & peers) > len(servers)


def are_receipts_reliable(history: History, restarted: PeerSet) -> bool:
    """Return whether the blobs that were confirmed at this height may replace their votes.

    The keepers among `restarted` have started during the height, perhaps with an old or empty disk.
    """
    shares = get_writing_keepers(history).shares
    return 4 * sum(peer in restarted for peer in shares) <= len(shares)
