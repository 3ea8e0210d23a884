"""The changes to the registered phones, other than single joins and removals."""

import hashlib
from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct

from tallynet.consensus.peer_set import MAX_PEER_INDEX, NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.members import Member
from tallynet.voter_protocol.fields import PUBLIC_KEY_BYTES

# A decision has one batch, of 1 MB. Each server stores its phones in one event of about 30 ms.
MAX_BATCH_PHONE_COUNT = 16_384

# By phone. The key is empty for an expired phone that has one, and so only returns.
Registrations = dict[PeerIndex, Annotated[bytes, Meta(max_length=PUBLIC_KEY_BYTES)]]


def build_phone_member(index: int, signing_key: bytes, cohort: str) -> Member:
    """Nobody has the Noise key of a hash, so the phone cannot connect as a peer."""
    public_key = hashlib.sha256(signing_key).digest()
    return Member(index, public_key, "0.0.0.0", 1, 0, 0, cohort, False, b"", True, signing_key)


class PhoneBatch(Struct, frozen=True, array_like=True):
    """Phones with consecutive indices, which join under one signature.

    Some of them may have enrolled already, with the same key.
    """

    first_index: PeerIndex
    # The concatenated P-256 points.
    keys: Annotated[
        bytes,
        Meta(min_length=PUBLIC_KEY_BYTES, max_length=MAX_BATCH_PHONE_COUNT * PUBLIC_KEY_BYTES),
    ]
    cohort: str = ""
    signature: bytes = b""  # by the operator, or by the enrollment key that has all indices

    def __post_init__(self) -> None:
        if len(self.keys) % PUBLIC_KEY_BYTES:
            raise ValueError(
                f"keys has {len(self.keys)} bytes; expected a multiple of {PUBLIC_KEY_BYTES}"
            )
        if self.stop_index > MAX_PEER_INDEX + 1:
            raise ValueError(
                f"the last index is {self.stop_index - 1}; the limit is {MAX_PEER_INDEX}"
            )

    @property
    def stop_index(self) -> int:
        return self.first_index + len(self.keys) // PUBLIC_KEY_BYTES

    @property
    def indices(self) -> PeerSet:
        return PeerSet.from_range(self.first_index, self.stop_index)

    def get_key(self, index: int) -> bytes:
        start = (index - self.first_index) * PUBLIC_KEY_BYTES
        return self.keys[start : start + PUBLIC_KEY_BYTES]

    def iterate_members(self, indices: PeerSet) -> Iterator[Member]:
        """`indices` are of this batch."""
        return (build_phone_member(index, self.get_key(index), self.cohort) for index in indices)


class PhoneChanges(Struct, frozen=True, array_like=True):
    """Part of a decision. See journal/decisions/expiry.md."""

    registrations: Registrations = {}
    expired: PeerSet = NO_PEERS  # only in a `Final`
    batch: PhoneBatch | None = None

    def __hash__(self) -> int:
        return hash(self.expired)
