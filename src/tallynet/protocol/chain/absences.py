"""Which of the absences in a layout prove that a peer was not running."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History


def find_new_absences(history: History) -> PeerSet:
    """Return the absent acceptors that only a poll of the open round has missed.

    A `Final` lists a peer as absent after its cell has waited for it. An abort and a checkpoint
    do so after one poll, which also misses a running peer that has lost its relay parent.
    """
    epoch = history.epoch
    if epoch.height == epoch.round_height:
        return NO_PEERS
    first, previous = map(history.get_decision, (epoch.round_height - 1, epoch.height - 2))
    return epoch.layout.absent & (first.reachable | previous.reachable)
