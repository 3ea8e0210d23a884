"""The changes to the registered phones that need no signature of the operator."""

from typing import Annotated

from msgspec import Meta, Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

# By phone. The key is empty for an expired phone that has one, and so only returns.
Registrations = dict[PeerIndex, Annotated[bytes, Meta(max_length=PUBLIC_KEY_BYTES)]]


class PhoneChanges(Struct, frozen=True, array_like=True):
    """Part of a decision. See journal/decisions/expiry.md."""

    registrations: Registrations = {}
    expired: PeerSet = NO_PEERS  # only in a `Final`

    def __hash__(self) -> int:
        return hash(self.expired)
