"""Results do not depend on the width of NumPy's default integer, which is 32 on some phones."""

import numpy as np
import pytest

from tallynet.tally.codec import MAXIMUM_CLASS_COUNT, VectorCodec
from tallynet.tally.histogram import count_votes, merge_tallies
from tallynet.tally.tally_codec import decode_tally, encode_tally

PROBE_COUNT = 2_000


@pytest.fixture(autouse=True)
def use_32_bit_ranges(monkeypatch):
    arange = np.arange
    monkeypatch.setattr(np, "arange", lambda *bounds, dtype=np.int32: arange(*bounds, dtype=dtype))


@pytest.mark.parametrize("class_count", [2**21, MAXIMUM_CLASS_COUNT])
@pytest.mark.parametrize("has_reference", [False, True])
def test_keys_above_31_bits_are_exact(class_count, has_reference):
    generator = np.random.default_rng(0)
    choices = generator.integers(class_count, size=(3, PROBE_COUNT), dtype=np.int32)
    votes = choices[[0, 1, 1, 2, 1]]
    votes[:, 1::2] = -1
    codec = VectorCodec(PROBE_COUNT, class_count, choices[0] if has_reference else None)
    parts = [
        codec.count_slices([codec.encode_slices(vote, 1)[0] for vote in group], 0, PROBE_COUNT)
        for group in (votes[:2], votes[2:])
    ]
    tally = decode_tally(encode_tally(merge_tallies(parts), codec), 0, PROBE_COUNT, 5, codec)
    assert tally == count_votes(votes, 0)
    assert np.array_equal(tally.compute_labels(), votes[1])
