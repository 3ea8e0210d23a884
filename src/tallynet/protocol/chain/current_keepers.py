"""The keepers that the chain names at this peer's height."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.placement.keepers import (
    MAX_WHOLE_COPY_COUNT,
    Keepers,
    build_keepers,
    compute_tolerated_loss,
)


def get_remaining_servers(history: History) -> PeerSet:
    return history.epoch.registry.servers - history.epoch.layout.leaving


def get_current_keepers(history: History) -> Keepers:
    """A short absence moves no fragment, unless a leaving server waits for its successors."""
    epoch, servers = history.epoch, get_remaining_servers(history)
    if len(servers) > MAX_WHOLE_COPY_COUNT:
        present = epoch.layout.reachable if epoch.layout.leaving else history.recently_reachable
        servers = (servers & present) or servers
    return build_keepers(servers, compute_tolerated_loss(epoch.registry))


def get_writing_keepers(history: History) -> Keepers:
    """Return the servers to which new blobs go.

    The sum of a recovered batch needs a majority of all servers, and the round waits for it. So
    those that the chain lists as absent count then, since they may have returned.
    """
    epoch = history.epoch
    if not epoch.ledger.has_recovered_batch:
        return get_current_keepers(history)
    return build_keepers(get_remaining_servers(history), compute_tolerated_loss(epoch.registry))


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
