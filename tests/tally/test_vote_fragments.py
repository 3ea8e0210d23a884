"""Both forms of a vote's fragments."""

import hashlib
from random import Random

import numpy as np
import pytest

from tallynet.tally.codec import VectorCodec
from tallynet.tally.envelope import split_envelope
from tallynet.tally.erasure import encode_fragments
from tallynet.tally.vector import DecodeError, split_range
from tallynet.tally.vote_fragments import encode_vote_fragments, iterate_encodings

PROBE_COUNT, CLASS_COUNT, SLICE_COUNT, HOLDER_COUNT = 6_000, 1_000, 6, 24
CONTEXTS = (np.arange(PROBE_COUNT) ** 2 // 7 % 211).astype(np.int32)
CODEC = VectorCodec(PROBE_COUNT, CLASS_COUNT, CONTEXTS)
VECTORS = {
    "compact": (CONTEXTS * 37 + 1) % CLASS_COUNT,
    "systematic": np.random.default_rng(0).integers(CLASS_COUNT, size=PROBE_COUNT, dtype=np.int32),
}


def encode_vote(form, holder_count=HOLDER_COUNT):
    slices = CODEC.encode_slices(VECTORS[form], SLICE_COUNT)
    return slices, encode_vote_fragments(CODEC, slices, holder_count)


def is_rebuilt(form, fragments):
    for slices in iterate_encodings(fragments, SLICE_COUNT):
        try:
            if np.array_equal(CODEC.decode_slices(slices), VECTORS[form]):
                return True
        except DecodeError:
            continue
    return False


def test_compact_form_is_used_only_where_it_is_shorter():
    slices, fragments = encode_vote("compact")
    assert sum(map(len, fragments)) < 0.6 * sum(map(len, encode_fragments(slices, HOLDER_COUNT)))
    assert encode_vote_fragments(CODEC, slices, HOLDER_COUNT, VECTORS["compact"]) == fragments
    for form, holder_count in (("systematic", HOLDER_COUNT), ("compact", 2 * SLICE_COUNT)):
        slices, fragments = encode_vote(form, holder_count)
        assert fragments == encode_fragments(slices, holder_count)


@pytest.mark.parametrize("form", VECTORS)
def test_any_slice_count_of_fragments_rebuild_the_vote(form):
    _, fragments = encode_vote(form)
    random = Random(0)
    choices = [range(start, start + SLICE_COUNT) for start in range(HOLDER_COUNT - SLICE_COUNT + 1)]
    choices += [random.sample(range(HOLDER_COUNT), SLICE_COUNT) for _ in range(50)]
    for indices in choices:
        assert is_rebuilt(form, {index: fragments[index] for index in indices})
    assert not is_rebuilt(form, dict(enumerate(fragments[: SLICE_COUNT - 1])))


def test_envelope_counts_like_its_slice():
    slices, fragments = encode_vote("compact")
    start, stop = split_range(0, PROBE_COUNT, SLICE_COUNT)[2:4]
    assert split_envelope(fragments[2])[0] == slices[2] != fragments[2]
    tally = CODEC.count_slices([fragments[2], slices[2]], start, stop)
    assert tally == CODEC.count_slices([slices[2]] * 2, start, stop)
    for size in range(len(fragments[2])):
        with pytest.raises(DecodeError):
            CODEC.count_slices([fragments[2][:size]], start, stop)


def test_compact_form_is_part_of_the_disk_format():
    digest = hashlib.sha256(b"".join(encode_vote("compact")[1])).hexdigest()
    assert digest[:16] == "5b12776906a54d10"
