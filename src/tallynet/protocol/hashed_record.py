"""A record that keeps the bytes from which it was decoded.

Its hash covers those bytes, and it is stored and sent as those bytes. A later release can therefore
append a field with a default, although that changes what encoding an old record would give.
"""

import hashlib
from functools import cached_property
from typing import Any, Self

import msgspec
from msgspec import Struct

from tallynet.consensus.peer_set import PeerSet


class HashedRecord(Struct, frozen=True, dict=True):
    """Embed `encoded` in another struct, never the record: msgspec would encode it anew."""

    @classmethod
    def decode_record(cls, data: bytes) -> Self:
        """Raise `msgspec.DecodeError` if `data` is not the MessagePack of such a record."""
        record = msgspec.msgpack.decode(
            data, type=cls, dec_hook=lambda _, value: PeerSet.decode_compact(value)
        )
        record.__dict__["encoded"] = data
        return record

    @cached_property
    def encoded(self) -> bytes:
        """Only a new record, which includes the result of `replace`, is encoded here."""
        return msgspec.msgpack.encode(self, enc_hook=PeerSet.encode_compact)

    def compute_hash(self) -> bytes:
        return self._hash

    @cached_property
    def _hash(self) -> bytes:
        return hashlib.sha256(self.encoded).digest()

    def __reduce__(self) -> tuple[Any, ...]:
        return self.decode_record, (self.encoded,)

    def __copy__(self) -> Self:
        return self
