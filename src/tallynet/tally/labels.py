"""The result of a round for a range of probes: its labels, and how many votes each one has.

Without count exponents, the payload is that of `VectorCodec.encode_labels`. With them, it is:

1. The size of section 2, in 4 little-endian bytes.
2. The payload of `VectorCodec.encode_labels`.
3. A raw DEFLATE stream of one byte for each label that is not ABSTAIN: its count exponent.
"""

import hashlib
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tallynet.tally.codec import VectorCodec
from tallynet.tally.deflate import deflate_bytes, inflate_bytes
from tallynet.tally.histogram import Tally
from tallynet.tally.vector import ABSTAIN, CountExponents, DecodeError, Vector, check_limit

_SIZE_BYTES = 4
_EXPONENT_LIMIT = 31  # a count is an int32


class Labels(NamedTuple):
    vector: Vector
    # None if one vote suffices for a label: any client may then read the exact counts.
    count_exponents: CountExponents | None = None

    def compute_exponents_digest(self) -> bytes:
        """Return the SHA-256 of the exponents as int8 values, or no bytes if there are none."""
        exponents = self.count_exponents
        return b"" if exponents is None else hashlib.sha256(exponents.tobytes()).digest()


def elect_labels(tally: Tally, first_averaged_probe: int, minimum_votes: int) -> Labels:
    vector = tally.compute_labels(first_averaged_probe, minimum_votes)
    if minimum_votes == 1:
        return Labels(vector)
    return Labels(vector, tally.compute_count_exponents(first_averaged_probe, minimum_votes))


def concatenate_labels(parts: Sequence[Labels]) -> Labels:
    """Join the labels of one or more adjacent ranges, in ascending order."""
    exponents = [part.count_exponents for part in parts if part.count_exponents is not None]
    vector = np.concatenate([part.vector for part in parts])
    return Labels(vector, np.concatenate(exponents) if exponents else None)


def encode_labels(labels: Labels, codec: VectorCodec, start: int = 0) -> bytes:
    """Return the payload of the probes `start` to `start` + `len(labels.vector)` - 1."""
    payload = codec.encode_labels(labels.vector, start)
    if labels.count_exponents is None:
        return payload
    exponents = labels.count_exponents[labels.vector != ABSTAIN].tobytes()
    stream = deflate_bytes(exponents, zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE)
    return len(payload).to_bytes(_SIZE_BYTES, "little") + payload + stream


def decode_labels(
    payload: bytes, codec: VectorCodec, start: int, stop: int, minimum_votes: int
) -> Labels:
    """Invert `encode_labels`, for labels that `elect_labels` returned for `minimum_votes`."""
    if minimum_votes == 1:
        return Labels(codec.decode_labels(payload, start, stop))
    boundary = _SIZE_BYTES + int.from_bytes(payload[:_SIZE_BYTES], "little")
    vector = codec.decode_labels(payload[_SIZE_BYTES:boundary], start, stop)
    has_label = vector != ABSTAIN
    data, remainder = inflate_bytes(payload[boundary:], int(np.count_nonzero(has_label)))
    if remainder:
        raise DecodeError(f"{len(remainder)} bytes follow the count exponents")
    check_limit(values := np.frombuffer(data, np.uint8), _EXPONENT_LIMIT)
    exponents = np.full(len(vector), ABSTAIN, np.int8)
    exponents[has_label] = values
    return Labels(vector, exponents)
