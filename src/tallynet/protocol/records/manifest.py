"""A stored sum: a manifest, and the blobs that it names. Both are part of the disk format.

A part is the payload of tally/stored_codec.py for its rows, cut into blobs.
"""

import bisect
from collections.abc import Sequence

from msgspec import Struct

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import MAX_BLOB_BYTES, hash_blob
from tallynet.protocol.records.serialization import encode_value
from tallynet.tally.histogram import Tally
from tallynet.tally.stored_codec import decode_stored_tally, encode_stored_tally

# A larger part has more similar rows, but a read decodes whole parts, each in one step.
MAX_PART_ENTRY_COUNT = 2**18


class TallyPart(Struct, frozen=True, array_like=True):
    """The rows `start` to `stop` - 1, whose payload is the concatenation of the blobs."""

    start: Natural
    stop: Natural
    blob_hashes: tuple[bytes, ...]
    writer: PeerIndex  # of a final tally, it has kept the whole blobs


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

    def list_blob_hashes(self) -> list[bytes]:
        return [item for part in self.parts for item in part.blob_hashes]

    def select_parts(self, start: int, stop: int) -> tuple[TallyPart, ...]:
        """Return those that have one of the rows `start` to `stop` - 1."""
        first = bisect.bisect(self.parts, start, key=lambda part: part.stop)
        return self.parts[first : bisect.bisect_left(self.parts, stop, key=lambda part: part.start)]


def encode_part(tally: Tally, writer: int) -> tuple[TallyPart, list[bytes]]:
    payload = encode_stored_tally(tally)
    blobs = [payload[i : i + MAX_BLOB_BYTES] for i in range(0, len(payload), MAX_BLOB_BYTES)]
    return TallyPart(tally.start, tally.stop, tuple(map(hash_blob, blobs)), writer), blobs


def decode_part(
    part: TallyPart, blobs: Sequence[bytes], voter_count: int, settings: Settings
) -> Tally:
    """Invert `encode_part`. The caller has checked `blobs` against their hashes."""
    payload = b"".join(blobs)
    return decode_stored_tally(payload, part.start, part.stop, voter_count, settings.class_count)
