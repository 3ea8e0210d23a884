from itertools import combinations

import numpy as np
import pytest

from tallynet.tally.codec import VectorCodec
from tallynet.tally.envelope import split_envelope
from tallynet.tally.vote_fragments import encode_vote_fragments, restore_fragment

SLICE_COUNT = 3


def build_fragments(holder_count, differing_count):
    generator = np.random.default_rng(0)
    reference = generator.integers(1_000, size=3_000, dtype=np.int32)
    codec, vote = VectorCodec(3_000, 1_000, reference), reference.copy()
    vote[:differing_count] = generator.integers(1_000, size=differing_count)
    return encode_vote_fragments(codec, codec.encode_slices(vote, SLICE_COUNT), holder_count)


def iterate_subsets(fragments, count):
    for indices in combinations(range(len(fragments)), count):
        yield {index: fragments[index] for index in indices}


def test_any_fragment_is_restored_from_a_slice_and_a_spare_fragment():
    fragments = build_fragments(7, 3_000)
    for stored in iterate_subsets(fragments, SLICE_COUNT + 1):
        restored = [restore_fragment(stored, SLICE_COUNT, index) for index in range(7)]
        assert restored == (fragments if min(stored) < SLICE_COUNT else [None] * 7)


@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: data[:9] + data[:8:-1]])
def test_one_corrupt_fragment_is_detected(damage):
    for stored in iterate_subsets(build_fragments(7, 3_000), SLICE_COUNT + 1):
        for index, data in stored.items():
            assert restore_fragment(stored | {index: damage(data)}, SLICE_COUNT, 0) is None


def test_nothing_is_restored_without_a_spare_fragment():
    for stored in iterate_subsets(build_fragments(7, 3_000), SLICE_COUNT):
        assert restore_fragment(stored, SLICE_COUNT, 0) is None


def test_nothing_is_restored_of_the_compact_form():
    fragments = build_fragments(12, 1_000)
    assert split_envelope(fragments[0])[1] is not None
    for stored in iterate_subsets(fragments, SLICE_COUNT + 1):
        assert restore_fragment(stored, SLICE_COUNT, 0) is None
