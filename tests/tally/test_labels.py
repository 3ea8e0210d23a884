"""Labels with their count exponents, and the payload that carries both."""

import contextlib
from itertools import pairwise

import numpy as np
import pytest

from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes
from tallynet.tally.labels import (
    Labels,
    concatenate_labels,
    decode_labels,
    elect_labels,
    encode_labels,
)
from tallynet.tally.vector import DecodeError

PROBE_COUNT, CLASS_COUNT = 300, 4


def build_tally(seed):
    """Return a tally whose rows have from 0 to 60 votes."""
    random = np.random.default_rng(seed)
    votes = random.integers(CLASS_COUNT, size=(60, PROBE_COUNT), dtype=np.int32)
    votes[random.random(votes.shape) < np.linspace(0, 1, PROBE_COUNT)] = -1
    return count_votes(votes, 0)


@pytest.mark.parametrize("reference", [None, build_tally(1).compute_labels()])
def test_decoded_parts_concatenate_to_the_labels_of_the_whole_tally(reference):
    tally, codec = build_tally(0), VectorCodec(PROBE_COUNT, CLASS_COUNT, reference)
    parts = []
    for start, stop in pairwise([0, 1, 200, 299, PROBE_COUNT]):
        part = elect_labels(tally.select_rows(start, stop), PROBE_COUNT, 3)
        parts.append(decode_labels(encode_labels(part, codec, start), codec, start, stop, 3))
    labels = concatenate_labels(parts)
    assert labels.vector.tolist() == tally.compute_labels(None, 3).tolist()
    assert labels.count_exponents.tolist() == tally.compute_count_exponents(None, 3).tolist()
    assert set(labels.count_exponents.tolist()) >= {-1, 0, 1, 2}


def test_minimum_of_one_vote_adds_no_byte():
    codec = VectorCodec(PROBE_COUNT, CLASS_COUNT, None)
    labels = elect_labels(build_tally(0), PROBE_COUNT, 1)
    assert encode_labels(labels, codec) == codec.encode_labels(labels.vector)
    assert (labels.count_exponents, labels.compute_exponents_digest()) == (None, b"")


def test_exponents_take_about_their_entropy_and_withheld_labels_nothing():
    random, codec = np.random.default_rng(0), VectorCodec(50_000, CLASS_COUNT, None)
    exponents = (random.geometric(0.5, 50_000) - 2).astype(np.int8)  # 2 bits for each label
    vector = np.where(exponents < 0, -1, 1).astype(np.int32)
    size = len(encode_labels(Labels(vector, exponents), codec)) - len(codec.encode_labels(vector))
    assert 8 * size < 2.05 * np.count_nonzero(vector >= 0)


def test_altered_payload_raises_only_decode_errors():
    codec = VectorCodec(PROBE_COUNT, CLASS_COUNT, None)
    payload = encode_labels(elect_labels(build_tally(0), PROBE_COUNT, 2), codec)
    for altered in [payload + b"\0", *(payload[:size] for size in range(len(payload)))]:
        with pytest.raises(DecodeError):
            decode_labels(altered, codec, 0, PROBE_COUNT, 2)
    for index in range(len(payload)):
        altered = payload[:index] + bytes([payload[index] ^ 0x55]) + payload[index + 1 :]
        with contextlib.suppress(DecodeError):
            labels = decode_labels(altered, codec, 0, PROBE_COUNT, 2)
            assert ((labels.vector < 0) == (labels.count_exponents < 0)).all()
