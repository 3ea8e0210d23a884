"""The operator's order to end one height without a quorum."""

from msgspec import Struct

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex


class RecoveryOrder(Struct, frozen=True, array_like=True):
    height: Natural
    proposer: PeerIndex  # the only peer that may carry it out
    lost_peers: tuple[PeerIndex, ...]  # they are gone for good, and the decision removes them
    signature: bytes = b""
