"""Turns the payload of a phone's vote into what holders store. A worker process runs it."""

from typing import NamedTuple

from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import compute_vector_digest
from tallynet.tally.vote_fragments import encode_vote_fragments
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.fields import FormatError


class EncodedVote(NamedTuple):
    slices: list[bytes]
    fragments: list[bytes]


def transcode_vote(
    payload_codec: PayloadCodec,
    codec: VectorCodec,
    payload: bytes,
    vote_digest: bytes,
    slice_count: int,
    holder_count: int,
) -> EncodedVote | FormatError:
    try:
        vector = payload_codec.decode_payload(payload).vector
    except FormatError as error:
        return error
    if compute_vector_digest(vector) != vote_digest:
        return FormatError("the vector of the payload does not have the vote_digest")
    codec.prepare_slices(slice_count)
    slices = codec.encode_slices(vector, slice_count)
    return EncodedVote(slices, encode_vote_fragments(codec, slices, holder_count, vector))
