"""A *blob* is an immutable value that is named by its SHA-256. Its code is part of the disk format.

Any `DATA_FRAGMENT_COUNT` different fragments rebuild it. All are parity, so they are equally long.
A *share* is named by one byte for each of its fragment indices, and is the concatenation of those
fragments. The share `WHOLE` is the blob itself.
"""

import contextlib
import hashlib
from collections.abc import Collection, Mapping
from itertools import pairwise
from typing import Annotated

from msgspec import Meta

from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT, decode_fragments, select_fragments
from tallynet.tally.vector import DecodeError, split_range

MAX_BLOB_BYTES = 2**18  # of a part's blob, and of a manifest before cluster version 8
MAX_MANIFEST_BYTES = 2**25  # for about 70 billion entries
BLOB_HASH_BYTES = 32
DATA_FRAGMENT_COUNT = 24
FRAGMENT_INDICES = range(DATA_FRAGMENT_COUNT, MAXIMUM_FRAGMENT_COUNT)
WHOLE_INDEX = MAXIMUM_FRAGMENT_COUNT
WHOLE = bytes([WHOLE_INDEX])
MAX_SHARE_BYTES = MAX_MANIFEST_BYTES + 2 * DATA_FRAGMENT_COUNT  # with each fragment's padding

BlobHash = Annotated[bytes, Meta(min_length=BLOB_HASH_BYTES, max_length=BLOB_HASH_BYTES)]
ShareIndices = Annotated[bytes, Meta(min_length=1, max_length=DATA_FRAGMENT_COUNT)]


def hash_blob(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def is_valid_share(indices: bytes) -> bool:
    return indices == WHOLE or len(set(indices).intersection(FRAGMENT_INDICES)) == len(indices)


def list_missing_indices(stored: Collection[int], required: bytes) -> bytes:
    return b"" if WHOLE_INDEX in stored else bytes(i for i in required if i not in stored)


def encode_blob(data: bytes, indices: Collection[int]) -> dict[int, bytes]:
    """Return the fragments of `data` that have `indices`."""
    if WHOLE_INDEX in indices:
        return {WHOLE_INDEX: data}
    bounds = split_range(0, len(data), DATA_FRAGMENT_COUNT)
    return select_fragments([data[start:stop] for start, stop in pairwise(bounds)], indices)


def join_share(fragments: Mapping[int, bytes], indices: bytes) -> bytes:
    return b"".join(fragments[index] for index in indices)


def split_share(share: bytes, indices: bytes) -> dict[int, bytes]:
    bounds = pairwise(split_range(0, len(share), len(indices)))
    return {index: share[start:stop] for index, (start, stop) in zip(indices, bounds, strict=True)}


def rebuild_blob(blob_hash: bytes, fragments: Mapping[int, bytes]) -> bytes | None:
    """Return None unless `fragments` yield the blob.

    A run of n corrupt fragments, in the order of `fragments`, needs 2n - 1 spare ones.
    """
    if (data := fragments.get(WHOLE_INDEX)) is not None and hash_blob(data) == blob_hash:
        return data
    indices, count = [index for index in fragments if index != WHOLE_INDEX], DATA_FRAGMENT_COUNT
    if (spare_count := len(indices) - count) < 0:
        return None
    for start in range(0, len(indices), (spare_count + 1) // 2 or count):
        chosen = {index: fragments[index] for index in (indices * 2)[start : start + count]}
        with contextlib.suppress(DecodeError):
            data = b"".join(decode_fragments(chosen, count, MAXIMUM_FRAGMENT_COUNT))
            if hash_blob(data) == blob_hash:
                return data
    return None
