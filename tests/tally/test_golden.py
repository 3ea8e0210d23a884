"""Stored payloads must stay readable, and peers must encode alike: these bytes never change.

A new format needs a new mode byte and new entries in golden.json.
"""

import hashlib
import json
from pathlib import Path

import numpy as np
import pytest

from tallynet.tally.codec import VectorCodec
from tallynet.tally.erasure import decode_fragments, encode_fragments
from tallynet.tally.histogram import count_votes
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import Vector

PROBE_COUNT, CLASS_COUNT = 300, 32_000
GOLDEN = {
    name: bytes.fromhex(text)
    for name, text in json.loads(Path(__file__).with_name("golden.json").read_text()).items()
}


def generate_integers(seed: bytes, *shape: int) -> Vector:
    """Return 16-bit integers that do not depend on NumPy's random generators."""
    data = hashlib.shake_128(seed).digest(2 * int(np.prod(shape)))
    return np.frombuffer(data, "<u2").astype(np.int32).reshape(shape)


REFERENCE = 1_000 // (1 + generate_integers(b"reference", PROBE_COUNT) % 200) - 6
VOTES = np.choose(
    generate_integers(b"outcomes", 30, PROBE_COUNT) % 3,
    [-1, REFERENCE, 31_999 // (1 + generate_integers(b"misses", 30, PROBE_COUNT) % 40)],
)
LABEL_CASES = {
    "packed": (0, REFERENCE, generate_integers(b"uniform", 20) % CLASS_COUNT),
    "labels_without_reference": (1, None, VOTES[0]),
}
SLICE_CASES = {
    "slice": (REFERENCE, VOTES[0]),
    "slice_with_dictionary": (REFERENCE, 7_000 + generate_integers(b"classes", PROBE_COUNT) % 11),
}
TALLY_CASES = {
    "tally_varints": (0, REFERENCE, VOTES[:4, :5]),
    "tally_streams": (1, REFERENCE, VOTES[:, :60]),
    "tally_streams_without_reference": (1, None, VOTES[:3, :50]),
}
SLICES = [b"tally", b"", b"net\0"]


@pytest.mark.parametrize("name", LABEL_CASES)
def test_label_format(name: str) -> None:
    mode, reference, vector = LABEL_CASES[name]
    codec = VectorCodec(PROBE_COUNT, CLASS_COUNT, reference)
    assert GOLDEN[name][0] == mode
    assert codec.encode_labels(vector) == GOLDEN[name]
    assert codec.decode_labels(GOLDEN[name], 0, len(vector)).tolist() == vector.tolist()


@pytest.mark.parametrize(("name", "mode"), [("changes", 2), ("ranked_changes", 3)])
def test_changes_format(name: str, mode: int) -> None:
    """Only decoding is fixed, since versions of zlib may encode differently."""
    labels = VectorCodec(PROBE_COUNT, CLASS_COUNT, REFERENCE).decode_labels(
        GOLDEN[name], 0, PROBE_COUNT
    )
    assert (GOLDEN[name][0], labels.tolist()) == (mode, VOTES[0].tolist())


@pytest.mark.parametrize("name", SLICE_CASES)
def test_slice_format(name: str) -> None:
    reference, vector = SLICE_CASES[name]
    codec = VectorCodec(PROBE_COUNT, CLASS_COUNT, reference)
    assert GOLDEN[name][0] == 1
    assert codec.encode_slices(vector, 1) == [GOLDEN[name]]
    assert codec.decode_slices([GOLDEN[name]]).tolist() == vector.tolist()


@pytest.mark.parametrize("name", TALLY_CASES)
def test_tally_format(name: str) -> None:
    mode, reference, votes = TALLY_CASES[name]
    codec, tally = VectorCodec(PROBE_COUNT, CLASS_COUNT, reference), count_votes(votes, 0)
    assert GOLDEN[name][0] == mode
    assert encode_tally(tally, codec) == GOLDEN[name]
    assert decode_tally(GOLDEN[name], 0, tally.stop, tally.voter_count, codec) == tally


def test_parity_format() -> None:
    parity = {index: GOLDEN[f"parity_{index}"] for index in (3, 100, 254)}
    assert parity.items() <= dict(enumerate(encode_fragments(SLICES, 255))).items()
    assert decode_fragments(parity, 3, 255) == SLICES
