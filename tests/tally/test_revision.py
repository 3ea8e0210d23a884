"""A vote coded against its voter's earlier one."""

import contextlib

import numpy as np
import pytest

from tallynet.tally.codec import MAXIMUM_CLASS_COUNT, VectorCodec
from tallynet.tally.revision import decode_revision, encode_revision
from tallynet.tally.vector import ABSTAIN, DecodeError


@pytest.mark.parametrize("has_reference", [False, True])
@pytest.mark.parametrize("class_count", [2, 300, MAXIMUM_CLASS_COUNT])
@pytest.mark.parametrize("probe_count", [1, 7, 3_000])
def test_revision_restores_the_vector(probe_count, class_count, has_reference):
    random = np.random.default_rng([probe_count, class_count])
    labels, base, other = random.integers(ABSTAIN, class_count, (3, probe_count), np.int32)
    codec = VectorCodec(probe_count, class_count, labels if has_reference else None)
    for changed_fraction in (0, 0.1, 1):
        vector = np.where(random.random(probe_count) < changed_fraction, other, base)
        vector[random.random(probe_count) < changed_fraction / 3] = ABSTAIN
        decoded = decode_revision(codec, encode_revision(codec, vector, base), base)
        np.testing.assert_array_equal(decoded, vector)


def test_probes_of_one_context_change_at_the_cost_of_one():
    random = np.random.default_rng(0)
    contexts = random.integers(500, size=20_000)
    labels = random.permutation(1_000)[:500].astype(np.int32)
    base = random.integers(ABSTAIN, 5, 500, np.int32)
    vector = base.copy()
    vector[:50] = random.integers(1_000, size=50)  # 2,000 probes
    codec = VectorCodec(len(contexts), 1_000, labels[contexts])
    assert len(encode_revision(codec, vector[contexts], base[contexts])) < 50 * 8


def test_damaged_payload_is_refused_or_gives_valid_classes():
    random = np.random.default_rng(1)
    labels, base, vector = random.integers(ABSTAIN, 40, (3, 200), np.int32)
    codec = VectorCodec(200, 40, labels)
    payload = encode_revision(codec, vector, base)
    for index in range(len(payload)):
        with pytest.raises(DecodeError):
            decode_revision(codec, payload[:index], base)
        damaged = payload[:index] + bytes([payload[index] ^ 0x14]) + payload[index + 1 :]
        with contextlib.suppress(DecodeError):
            decoded = decode_revision(codec, damaged, base)
            assert ABSTAIN <= decoded.min() <= decoded.max() < 40
