"""Seeded inputs for the property tests."""

from collections.abc import Callable, Iterator

import numpy as np
import pytest

from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import ABSTAIN, Vector


@pytest.fixture(params=range(60))
def generator(request: pytest.FixtureRequest) -> np.random.Generator:
    return np.random.default_rng(request.param)


@pytest.fixture
def codec(generator: np.random.Generator) -> VectorCodec:
    """Return a codec of a random shape, with a skewed reference or none."""
    probe_count = int(generator.choice([1, 2, 30, 200, 1_000]))
    class_count = int(generator.choice([2, 3, 255, 256, 32_000, 70_000]))
    reference = (generator.zipf(1.3, probe_count) % (class_count + 1) - 1).astype(np.int32)
    return VectorCodec(probe_count, class_count, reference if generator.random() < 0.7 else None)


@pytest.fixture
def votes(generator: np.random.Generator, codec: VectorCodec) -> Vector:
    """Return votes[voter, probe]: abstentions, matches, frequent classes and uniform classes."""
    shape = (int(generator.choice([1, 2, 4, 12])), codec.probe_count)
    sources = [
        ABSTAIN,
        codec.get_reference_labels(0, codec.probe_count),
        codec.class_count - 1 - generator.integers(2, size=shape),
        generator.integers(codec.class_count, size=shape),
    ]
    choices = generator.choice(4, shape, p=generator.dirichlet([0.4] * 4))
    return np.choose(choices.astype(np.intp), sources).astype(np.int32)


@pytest.fixture
def corrupt_payload(generator: np.random.Generator) -> Callable[[bytes], Iterator[bytes]]:
    """Return a function that yields extended, random and bit-flipped variants of a payload."""

    def generate_variants(payload: bytes) -> Iterator[bytes]:
        for index in generator.integers(len(payload), size=15):
            yield payload + generator.bytes(1 + index)
            yield bytes([index % 4]) + generator.bytes(index)
            yield payload[:1] + bytes([255 * (index % 2)]) * index
            altered = bytearray(payload)
            altered[index] ^= 1 << generator.integers(8)
            yield bytes(altered)

    return generate_variants
