"""Checks slices against the id of their vote. The codec and the erasure code have no checksum."""

from collections.abc import Mapping, Sequence

from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import FORMAT_6_VOTE_ID_BYTES, VoteId, is_id_of_vote
from tallynet.tally.codec import VectorCodec
from tallynet.tally.erasure import encode_fragments
from tallynet.tally.vector import DecodeError, Vector, compute_vector_digest
from tallynet.tally.vote_fragments import encode_vote_fragments, iterate_encodings


def decode_vote(codec: VectorCodec, slices: Sequence[bytes], vote_id: VoteId) -> Vector | None:
    """Return None unless `slices` encode the vector that `vote_id` names."""
    try:
        vector = codec.decode_slices(slices)
    except DecodeError:
        return None
    return vector if is_id_of_vote(vote_id, compute_vector_digest(vector)) else None


def build_fragments(
    codec: VectorCodec,
    cell: Cell,
    vote_id: VoteId,
    slices: Sequence[bytes],
    vector: Vector | None = None,
) -> list[bytes]:
    """Return the fragment for each holder. Formats 1 to 6 have stored only the systematic form."""
    if len(vote_id) == FORMAT_6_VOTE_ID_BYTES:
        return encode_fragments(slices, len(cell.holders))
    return encode_vote_fragments(codec, slices, len(cell.holders), vector)


def rebuild_slices(
    codec: VectorCodec, cell: Cell, fragments: Mapping[int, bytes], vote_id: VoteId
) -> list[bytes] | None:
    """Return the vote's slices, if enough `fragments` are here and at most one is corrupt.

    The first try takes the lowest indices. Each further one leaves out another run of them.
    """
    indices, count = sorted(fragments), cell.slice_count
    if len(indices) < count:
        return None
    for start in range(0, len(indices), len(indices) - count or count):
        chosen = {index: fragments[index] for index in (indices * 2)[start : start + count]}
        for slices in iterate_encodings(chosen, count):
            if (vector := decode_vote(codec, slices, vote_id)) is not None:
                return slices if len(slices) == count else codec.encode_slices(vector, count)
    return None
