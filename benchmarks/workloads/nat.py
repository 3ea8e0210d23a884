"""The workload of `benchmarks.nat`, which provides its firewall and changes its addresses."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import CLASS_COUNT, PROBE_COUNT, Link, Votes, Workload

HOST_COUNT = 10
DRIFT_PROBABILITY = 0.05  # of the common vector, in each round
DISAGREEMENT_PROBABILITY = 0.2  # of a vote from the common vector
SECOND_HALF_SECONDS = 6.0  # in a round with an address change, from the first submits to the others


def _replace_classes(vector: np.ndarray, probability: float, *seed: int) -> np.ndarray:
    """Replace each class, with `probability`, by a sample of a Zipf distribution."""
    generator = np.random.default_rng(seed)
    samples = generator.zipf(1.3, len(vector)) % CLASS_COUNT
    return np.where(generator.random(len(vector)) < probability, samples, vector)


def build_behind_nat(
    peer_count: int,
    seed: int,
    outbound_percent: int = 70,
    idle_seconds: int = 0,
    rebinding_round: int = 4,
    roaming_round: int = 6,
) -> Workload:
    """The peers of the last 7 of 10 hosts are outbound-only, and the roster has no link rates."""

    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        common = _replace_classes(np.zeros(PROBE_COUNT, np.int32), 1, seed, 0, 0)
        for number in range(1, round_number + 1):
            common = _replace_classes(common, DRIFT_PROBABILITY, seed, number, 0)
        votes = np.empty((len(peers), len(common[probes])), np.int32)
        for vote, peer in zip(votes, peers, strict=True):
            key = seed, round_number, 1 + peer
            vote[:] = _replace_classes(common, DISAGREEMENT_PROBABILITY, *key)[probes]
        return votes

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        has_change = round_number in (rebinding_round, roaming_round)
        is_delayed = has_change & (np.arange(peer_count) >= peer_count // 2)
        return idle_seconds * (round_number > 1) + SECOND_HALF_SECONDS * is_delayed

    host_indices = np.arange(peer_count) % HOST_COUNT
    return Workload(
        links=[Link(1_000_000, 1_000_000, 0)] * peer_count,
        declared_links=[Link(0, 0, 0)] * peer_count,
        round_count=8,
        generate_votes=generate_votes,
        generate_submit_times=generate_submit_times,
        outbound_only=100 * host_indices >= (100 - outbound_percent) * HOST_COUNT,
        settings={"straggler_timeout_seconds": 300},
    )
