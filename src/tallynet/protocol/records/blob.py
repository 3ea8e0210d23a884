"""A *blob* is an immutable value that is named by its SHA-256. Its code is part of the disk format.

Any `DATA_FRAGMENT_COUNT` fragments with different indices rebuild it, and so does `WHOLE_INDEX`
alone, which stands for the blob itself.
"""

import contextlib
import hashlib
from collections.abc import Collection, Mapping
from itertools import pairwise
from typing import Annotated

from msgspec import Meta

from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT, decode_fragments, select_fragments
from tallynet.tally.vector import DecodeError, split_range

MAX_BLOB_BYTES = 2**18
BLOB_HASH_BYTES = 32
DATA_FRAGMENT_COUNT = 8
WHOLE_INDEX = MAXIMUM_FRAGMENT_COUNT

BlobHash = Annotated[bytes, Meta(min_length=BLOB_HASH_BYTES, max_length=BLOB_HASH_BYTES)]
FragmentIndex = Annotated[int, Meta(ge=0, le=WHOLE_INDEX)]
BlobFragments = Annotated[
    dict[FragmentIndex, Annotated[bytes, Meta(max_length=MAX_BLOB_BYTES)]],
    Meta(max_length=DATA_FRAGMENT_COUNT),
]


def hash_blob(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def covers_indices(stored: Collection[int], required: Collection[int]) -> bool:
    return WHOLE_INDEX in stored or all(index in stored for index in required)


def count_share_bytes(blob_bytes: int, indices: Collection[int]) -> int:
    return (
        blob_bytes if WHOLE_INDEX in indices else blob_bytes * len(indices) // DATA_FRAGMENT_COUNT
    )


def encode_blob(data: bytes, indices: Collection[int]) -> dict[int, bytes]:
    """Return the fragments of `data` that have `indices`."""
    if WHOLE_INDEX in indices:
        return {WHOLE_INDEX: data}
    bounds = split_range(0, len(data), DATA_FRAGMENT_COUNT)
    return select_fragments([data[start:stop] for start, stop in pairwise(bounds)], indices)


def rebuild_blob(blob_hash: bytes, fragments: Mapping[int, bytes]) -> bytes | None:
    """Return None unless `fragments` yield the blob. One corrupt fragment needs one spare."""
    if (data := fragments.get(WHOLE_INDEX)) is not None and hash_blob(data) == blob_hash:
        return data
    indices, count = sorted(fragments.keys() - {WHOLE_INDEX}), DATA_FRAGMENT_COUNT
    if len(indices) < count:
        return None
    for start in range(0, len(indices), len(indices) - count or count):
        chosen = {index: fragments[index] for index in (indices * 2)[start : start + count]}
        with contextlib.suppress(DecodeError):
            data = b"".join(decode_fragments(chosen, count, MAXIMUM_FRAGMENT_COUNT))
            if hash_blob(data) == blob_hash:
                return data
    return None
