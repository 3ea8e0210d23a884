"""Keyboard-like vote vectors, reproducible from a seed, a round, a peer and a variant."""

import hashlib
from dataclasses import dataclass
from functools import cached_property

import numpy as np

VARIANT_COUNT = 4  # different vectors that one peer can submit in one round
ABSTENTION_PROBABILITY = 0.6
COMMON_CLASS_PROBABILITY = 0.2
CONTESTED_PROBE_STRIDE = 50


@dataclass(frozen=True)
class Workload:
    """Every probe has a common class that is its label in nearly every round. Exceptions:

    - Probe 0 identifies the vector: its class is `peer * VARIANT_COUNT + variant`. Row 0 of a tally
      therefore shows which vectors were counted, and how often.
    - On every 50th probe from 1, each peer picks one of two classes with equal probability, so
      that one missing or doubled vote changes labels, and ties occur.
    - On probe 2, every peer abstains.
    - The averaged probes have uniform classes. A peer votes on half of them, but on every 10th only
      with probability 2%, so that means of two votes, ties in rounding and empty rows occur.
    """

    seed: int
    probe_count: int
    class_count: int
    averaged_probe_count: int = 0

    @cached_property
    def common_classes(self) -> np.ndarray:
        return self._draw_classes(np.random.default_rng([self.seed]), self.probe_count)

    @property
    def averaged_value_bits(self) -> int:
        return min(16, self.class_count.bit_length() - 1)

    def generate_vote(self, round_number: int, peer: int, variant: int) -> np.ndarray:
        identifier = peer * VARIANT_COUNT + variant
        if not 0 <= variant < VARIANT_COUNT or identifier >= self.class_count:
            raise ValueError(
                f"peer {peer}, variant {variant} has no identifier below {self.class_count}"
            )
        generator = np.random.default_rng([self.seed, round_number, peer, variant])
        draws = generator.random(self.probe_count, np.float32)
        vote = np.where(draws < ABSTENTION_PROBABILITY, -1, self.common_classes).astype("<i4")
        own_probes = np.flatnonzero(draws >= ABSTENTION_PROBABILITY + COMMON_CLASS_PROBABILITY)
        vote[own_probes] = self._draw_classes(generator, len(own_probes))
        contested = slice(1, None, CONTESTED_PROBE_STRIDE)
        offsets = draws[contested] < 0.5
        vote[contested] = (self.common_classes[contested] + offsets) % self.class_count
        averaged_draws = draws[self.probe_count - self.averaged_probe_count :]
        is_voted = averaged_draws < np.where(np.arange(len(averaged_draws)) % 10, 0.5, 0.02)
        values = generator.integers(2**self.averaged_value_bits - 1, size=len(averaged_draws))
        vote[self.probe_count - self.averaged_probe_count :] = np.where(is_voted, values, -1)
        vote[0], vote[2] = identifier, -1
        return vote

    def _draw_classes(self, generator: np.random.Generator, count: int) -> np.ndarray:
        """The probability of a class is about proportional to 1 / (index + 1), as for words."""
        ranks = np.exp(generator.random(count) * np.log(self.class_count + 1)).astype(np.int32)
        return np.minimum(ranks, self.class_count) - 1


def compute_vector_digest(vector: np.ndarray) -> str:
    return hashlib.sha256(vector.astype("<i4").tobytes()).hexdigest()


def extend_chain(chain: str, labels_digest: str) -> str:
    """Return a learner's state after it has trained on the labels. The first state is empty."""
    return hashlib.sha256((chain + labels_digest).encode()).hexdigest()
