"""A stored sum: a manifest, and the blobs that it names. Both are part of the disk format.

A part is the payload of tally/tally_codec.py for its rows, encoded without reference labels, so
that it outlives them. It is one blob, unless a single row exceeds `MAX_BLOB_BYTES`.
"""

import bisect
from collections.abc import Sequence
from functools import lru_cache

from msgspec import Struct

from tallynet.consensus.messages import Natural
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import MAX_BLOB_BYTES, hash_blob
from tallynet.protocol.records.serialization import encode_value
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import Tally
from tallynet.tally.tally_codec import decode_tally, encode_tally

# An entry takes 2 to 3 bytes. A read decodes whole parts, each in about 4 ms.
MAX_PART_ENTRY_COUNT = 2**16


class TallyPart(Struct, frozen=True, array_like=True):
    """The rows `start` to `stop` - 1, whose payload is the concatenation of the blobs."""

    start: Natural
    stop: Natural
    blob_hashes: tuple[bytes, ...]


class Manifest(Struct, frozen=True, array_like=True):
    """The tally of the first `batch_count` batches of a round. It is stored as a blob too."""

    round_number: Natural
    attempt: Natural
    batch_count: Natural
    voter_count: Natural
    checksum: Natural  # `Ledger.checksum` of those batches
    parts: tuple[TallyPart, ...]  # ascending and adjacent; they cover all probes

    def build_sum(self) -> Sum:
        manifest_hash = hash_blob(encode_value(self))
        return Sum(self.round_number, self.attempt, self.batch_count, manifest_hash)

    def select_parts(self, start: int, stop: int) -> tuple[TallyPart, ...]:
        """Return those that have one of the rows `start` to `stop` - 1."""
        first = bisect.bisect(self.parts, start, key=lambda part: part.stop)
        return self.parts[first : bisect.bisect_left(self.parts, stop, key=lambda part: part.start)]


def encode_part(tally: Tally, settings: Settings) -> tuple[TallyPart, list[bytes]]:
    payload = encode_tally(tally, _build_codec(settings))
    blobs = [payload[i : i + MAX_BLOB_BYTES] for i in range(0, len(payload), MAX_BLOB_BYTES)]
    return TallyPart(tally.start, tally.stop, tuple(map(hash_blob, blobs))), blobs


def decode_part(
    part: TallyPart, blobs: Sequence[bytes], voter_count: int, settings: Settings
) -> Tally:
    """Invert `encode_part`. The caller has checked `blobs` against their hashes."""
    return decode_tally(b"".join(blobs), part.start, part.stop, voter_count, _build_codec(settings))


@lru_cache(maxsize=1)
def _build_codec(settings: Settings) -> VectorCodec:
    return VectorCodec(settings.probe_count, settings.class_count, None)
