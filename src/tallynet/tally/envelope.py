"""A slice together with a shard of its whole vote; see vote_fragments.py.

It is the byte 3, which is no mode of codec.py, the shard's length in 2 little-endian bytes, the
shard, and the slice.
"""

_MARKER = b"\x03"
_HEADER_BYTES = 3


def build_envelope(payload: bytes, shard: bytes) -> bytes:
    return _MARKER + len(shard).to_bytes(2, "little") + shard + payload


def split_envelope(fragment: bytes) -> tuple[bytes, bytes | None]:
    """Return the slice and the shard. A fragment that is only a slice has no shard."""
    if not fragment.startswith(_MARKER):
        return fragment, None
    stop = _HEADER_BYTES + int.from_bytes(fragment[1:_HEADER_BYTES], "little")
    return fragment[stop:], fragment[_HEADER_BYTES:stop]
