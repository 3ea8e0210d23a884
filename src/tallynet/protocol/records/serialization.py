"""MessagePack for the protocol's structs, on the wire and on disk."""

from functools import lru_cache
from typing import Any, TypeVar

import msgspec

from tallynet.consensus.peer_set import PeerSet

T = TypeVar("T")

MAX_DECODED_SET_BYTES = 48 * 2**20  # 24 sets of all peer indices
MIN_CACHED_SET_BYTES = 16_384


class RemoteProtocolError(Exception):
    """A message has content that no correct peer sends. The driver closes its connection."""


# A set of 1,000,000 indices takes a millisecond, and a leader sends the same one to each holder.
_encode_large_set = lru_cache(maxsize=2)(PeerSet.encode_compact)


def _encode_custom(value: PeerSet) -> object:
    is_large = value.byte_count >= MIN_CACHED_SET_BYTES
    return _encode_large_set(value) if is_large else value.encode_compact()


def _decode_custom(_: type, value: object) -> PeerSet:
    return PeerSet.decode_compact(value)


encode_value = msgspec.msgpack.Encoder(enc_hook=_encode_custom).encode


class BoundedDecoder:
    """Limits the memory of a value's peer sets, of which 10 bytes can stand for 2 MiB."""

    def __init__(self, value_type: Any) -> None:
        self._decoder = msgspec.msgpack.Decoder(value_type, dec_hook=self._decode_set)
        self._byte_count = 0

    def decode(self, data: bytes) -> Any:
        self._byte_count = 0
        return self._decoder.decode(data)

    def _decode_set(self, _: type, value: object) -> PeerSet:
        peers = PeerSet.decode_compact(value)
        self._byte_count += peers.byte_count
        if self._byte_count > MAX_DECODED_SET_BYTES:
            raise ValueError(f"the peer sets need more than {MAX_DECODED_SET_BYTES} bytes")
        return peers


def decode_value(data: bytes, value_type: type[T]) -> T:
    return msgspec.msgpack.decode(data, type=value_type, dec_hook=_decode_custom)
