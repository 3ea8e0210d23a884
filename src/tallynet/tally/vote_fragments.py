"""The fragments of a vote. The first k contain its k slices, and any k rebuild it.

- In the *systematic* form, they are the slices and their parity (erasure.py).
- In the *compact* form, the vote is encoded as one slice, which can be half as long as k slices.
  That is cut into k parts by `split_range`. The parts and their parity are the *shards*. Fragment i
  is shard i, and for i < k an envelope (envelope.py) of that and slice i.

Every peer selects the same form for a vote. See journal/decisions/code-rate.md.
"""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise

from tallynet.tally.codec import VectorCodec
from tallynet.tally.envelope import build_envelope, split_envelope
from tallynet.tally.erasure import (
    MAXIMUM_FRAGMENT_COUNT,
    decode_fragments,
    encode_fragments,
    select_fragments,
)
from tallynet.tally.vector import DecodeError, Vector, split_range

# With fewer fragments for each slice, the shards beside the slices cost what the parity saves.
_MINIMUM_EXPANSION = 3
# Of all envelopes. A holder judges by its fragment whether a vote is small enough to hedge.
_MAXIMUM_COMPACT_BYTES = 48_000


def is_always_systematic(slices: Sequence[bytes]) -> bool:
    """Return whether the vote is too large for the compact form, with any number of holders."""
    return max(map(len, slices)) * len(slices) > _MAXIMUM_COMPACT_BYTES


def encode_vote_fragments(
    codec: VectorCodec, slices: Sequence[bytes], holder_count: int, vector: Vector | None = None
) -> list[bytes]:
    """Return a fragment for each holder, in the shorter form. `vector` saves decoding `slices`."""
    slice_count, longest_size = len(slices), max(map(len, slices))
    if (
        holder_count >= _MINIMUM_EXPANSION * slice_count > _MINIMUM_EXPANSION
        and not is_always_systematic(slices)
    ):
        with contextlib.suppress(DecodeError):  # damaged slices fail where they are counted
            (whole,) = codec.encode_slices(
                codec.decode_slices(slices) if vector is None else vector, 1
            )
            bounds = split_range(0, len(whole), slice_count)
            parts = [whole[start:stop] for start, stop in pairwise(bounds)]
            envelopes = list(map(build_envelope, slices, parts))
            parity_count, shard_size = holder_count - slice_count, max(map(len, parts))
            saved_bytes = parity_count * (longest_size - shard_size)
            added_bytes = sum(map(len, envelopes)) - sum(map(len, slices))
            is_small = max(map(len, envelopes)) * slice_count <= _MAXIMUM_COMPACT_BYTES
            if is_small and saved_bytes > added_bytes:
                return envelopes + encode_fragments(parts, holder_count)[slice_count:]
    return encode_fragments(slices, holder_count)


def restore_fragment(fragments: Mapping[int, bytes], slice_count: int, index: int) -> bytes | None:
    """Return fragment `index` of a vote in the systematic form, without decoding the vote.

    The spare fragments must agree with the others, which detects a corrupt one. Return None if
    there is none, if one disagrees, or if no slice among `fragments` shows that form.
    """
    indices = sorted(fragments)
    if len(indices) <= slice_count or indices[0] >= slice_count:
        return None
    if split_envelope(fragments[indices[0]])[1] is not None:
        return None
    try:
        slices = decode_fragments(fragments, slice_count, MAXIMUM_FRAGMENT_COUNT)
    except DecodeError:
        return None
    expected = select_fragments(slices, [*indices[slice_count:], index])
    is_consistent = all(expected[spare] == fragments[spare] for spare in indices[slice_count:])
    return expected[index] if is_consistent else None


def iterate_encodings(fragments: Mapping[int, bytes], slice_count: int) -> Iterator[list[bytes]]:
    """Yield what `slice_count` fragments give in each form: k slices, or one.

    Parity does not show its form, so the caller must verify a digest.
    """
    slices, shards = dict(fragments), dict(fragments)
    for index in fragments.keys() & range(slice_count):
        slices[index], shard = split_envelope(fragments[index])
        if shard is None:
            del shards[index]
        else:
            shards[index] = shard
    with contextlib.suppress(DecodeError):
        yield decode_fragments(slices, slice_count, MAXIMUM_FRAGMENT_COUNT)
    with contextlib.suppress(DecodeError):
        yield [b"".join(decode_fragments(shards, slice_count, MAXIMUM_FRAGMENT_COUNT))]
