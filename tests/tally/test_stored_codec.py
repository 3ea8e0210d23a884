"""The encoding of stored tallies."""

import numpy as np
import pytest

from tallynet.tally.histogram import count_votes
from tallynet.tally.stored_codec import decode_stored_tally, encode_stored_tally
from tallynet.tally.vector import ABSTAIN, DecodeError


def count_similar_votes(seed, voter_count, row_count, class_count):
    """Each row repeats one of a few, with some other votes."""
    generator = np.random.default_rng(seed)
    prototypes = generator.integers(ABSTAIN, class_count, (voter_count, 1 + row_count // 20))
    votes = prototypes[:, generator.integers(prototypes.shape[1], size=row_count)]
    is_changed = generator.random(votes.shape) < 0.02
    votes[is_changed] = generator.integers(ABSTAIN, class_count, is_changed.sum())
    return count_votes(votes.astype(np.int32), start=7)


def decode_like(payload, tally, class_count):
    return decode_stored_tally(payload, tally.start, tally.stop, tally.voter_count, class_count)


@pytest.mark.parametrize("class_count", [1, 2, 5, 32_000, 2**24])
@pytest.mark.parametrize("row_count", [1, 2, 300])
@pytest.mark.parametrize("voter_count", [0, 1, 3, 200])
def test_tally_is_decoded_exactly(voter_count, row_count, class_count):
    for seed in range(5):
        tally = count_similar_votes(seed, voter_count, row_count, class_count)
        assert decode_like(encode_stored_tally(tally), tally, class_count) == tally


def test_similar_rows_take_under_three_bits_an_entry():
    tally = count_similar_votes(0, 200, 2_000, 32_000)
    assert 8 * len(encode_stored_tally(tally)) < 3 * len(tally.classes)


def test_payload_keeps_its_format():
    tally = count_votes(np.array([[3, 1, 3, -1], [3, 0, 2, -1], [2, 0, 3, -1]], np.int32), 0)
    assert decode_like(bytes.fromhex("83a4240121000000006e299f033300"), tally, 4) == tally


def test_altered_payload_is_refused_or_is_a_valid_tally():
    tally = count_similar_votes(0, 9, 40, 6)
    payload, refused_count = encode_stored_tally(tally), 0
    for bit in range(8 * len(payload)):
        altered = bytearray(payload)
        altered[bit // 8] ^= 1 << bit % 8
        try:
            decoded = decode_like(bytes(altered), tally, 6)
        except DecodeError:
            refused_count += 1
            continue
        assert decoded.counts.min() >= 1 and decoded.classes.max() < 6
        assert decode_like(encode_stored_tally(decoded), tally, 6) == decoded
    assert refused_count
    for length in range(len(payload)):
        with pytest.raises(DecodeError):
            decode_like(payload[:length], tally, 6)


def test_tally_of_the_largest_task_is_decoded_exactly():
    """A key and its index need over 63 bits."""
    votes = np.random.default_rng(0).integers(2**24, size=(1, 1_000_000), dtype=np.int32)
    tally = count_votes(votes, 0)
    assert decode_like(encode_stored_tally(tally), tally, 2**24) == tally
