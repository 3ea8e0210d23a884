"""What a peer knows of the confirmations of one decided round. It is stored and sent."""

from msgspec import Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerSet


class ConfirmationState(Struct, frozen=True, array_like=True):
    """It only grows, so states can be merged in any order and any number of times."""

    peers: PeerSet = NO_PEERS  # each has fsynced the round's decision and labels
    acceptors: PeerSet = NO_PEERS  # each has fsynced that `peers` were a majority
    is_final: bool = False  # `acceptors` were a quorum

    @property
    def has_majority(self) -> bool:
        return self.is_final or bool(self.acceptors)

    @property
    def phase(self) -> int:
        return self.has_majority + self.is_final

    def __or__(self, other: "ConfirmationState") -> "ConfirmationState":
        """Keep only the set of the current phase."""
        if self.is_final or other.is_final:
            return FINAL_STATE
        if acceptors := self.acceptors | other.acceptors:
            return ConfirmationState(acceptors=acceptors)
        return ConfirmationState(self.peers | other.peers)

    def restrict_to_peer(self, peer: int) -> "ConfirmationState":
        """Return what `peer`, which has this state and is no server, may report."""
        own = PeerSet.from_indices([peer])
        return ConfirmationState(own, self.acceptors & own, self.is_final)


EMPTY_STATE = ConfirmationState()
FINAL_STATE = ConfirmationState(is_final=True)
