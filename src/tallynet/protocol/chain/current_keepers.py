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
from tallynet.protocol.placement.tolerated_loss import count_lost_servers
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
    if (absent := servers - keepers.servers) and (
        is_storage_majority(history, len(keepers.shares))
        and _survives_loss(history, keepers, len(servers))
    ):
        return NO_PEERS
    return absent


def find_essential_keepers(history: History, silent: PeerSet) -> PeerSet:
    """Return the silent keepers if the others lack full redundancy.

    The loss is that among all servers: one that is silent or absent does not reduce it.
    """
    keepers = get_current_keepers(history)
    if not (peers := silent & PeerSet.from_indices(keepers.shares)):
        return NO_PEERS
    server_count = max(2, len(get_remaining_servers(history)))
    return NO_PEERS if _survives_loss(history, keepers, server_count, silent) else peers


def is_storage_majority(history: History, keeper_count: int) -> bool:
    """Otherwise the few servers that a writer reaches would have the only copies of a blob."""
    return 2 * keeper_count > min(MAX_SMALL_GROUP_SIZE, len(get_remaining_servers(history)))


def has_too_few_keepers(history: History) -> bool:
    """Return whether the recorded sums lack full redundancy without the long-absent servers."""
    if not history.recorded_sums:
        return False
    servers, keepers = get_remaining_servers(history), get_current_keepers(history)
    return keepers.servers != servers and not _survives_loss(history, keepers, len(servers))


def is_loss_raised_by_leaving_servers(history: History) -> bool:
    """Shares and layouts omit the leaving servers, but the loss counts them until their removal."""
    registry, remaining = history.epoch.registry, get_remaining_servers(history)
    lost_count = count_lost_servers(len(registry.acceptors), len(registry.servers))
    return lost_count > count_lost_servers(len(registry.acceptors), len(remaining))


def _allows_removal(history: History, keepers: Keepers) -> bool:
    """Return whether the shares of the reachable `keepers` can replace those of leaving servers."""
    if history.epoch.settings.cluster_version < VERSION_8:
        return False
    absent = keepers.servers & history.epoch.layout.absent
    is_single = len(absent) <= 1 and len(keepers.servers) > MAX_WHOLE_COPY_COUNT
    running_count = max(2, len(keepers.servers - absent))
    return is_single or _survives_loss(history, keepers, running_count, absent)


def _survives_loss(
    history: History, keepers: Keepers, running_count: int, silent: PeerSet = NO_PEERS
) -> bool:
    """A small group survives the loss of any servers, and a large one that of a random part."""
    registry, present = history.epoch.registry, keepers.servers - silent
    lost_count = count_lost_servers(len(registry.acceptors), running_count)
    if len(present) > MAX_SMALL_GROUP_SIZE:
        # A cohort without silent servers is a larger share of the others.
        groups = {keepers.servers, present}
        percent = max(compute_keeper_loss(registry, group).server_percent for group in groups)
        lost_count = min(lost_count, compute_fraction(len(present), percent))
    return keepers.survives_loss(lost_count, silent)


def _build_group(history: History, servers: PeerSet) -> Keepers:
    registry = history.epoch.registry
    if history.epoch.settings.cluster_version < VERSION_8:
        return build_keepers(servers, compute_keeper_loss(registry, registry.servers))
    loss = compute_keeper_loss(registry, servers)
    if (server_count := len(get_remaining_servers(history))) <= MAX_SMALL_GROUP_SIZE:
        lost_count = count_lost_servers(len(registry.acceptors), server_count)
        loss = loss._replace(fixed_server_count=lost_count)
    return build_keepers(servers, loss)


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
