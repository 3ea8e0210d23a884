"""Votes that are hashes of the round, the peer and the probe, so that any part is cheap."""

from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.harness.workload import ABSTAIN, CLASS_COUNT, PROBE_COUNT, VoteGenerator, Votes

CONTESTED_PROBE_STRIDE = 50
_BLOCK_VALUE_COUNT = 50_000
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def _mix_bits(values: np.ndarray) -> np.ndarray:
    for _ in range(3):
        values *= _MULTIPLIER
        values ^= values >> np.uint64(29)
    return values


def _draw_uniform(key: list[int], peers: np.ndarray, probes: np.ndarray) -> tuple[np.ndarray, ...]:
    """Return two independent arrays of values in [0, 1), by peer and probe."""
    offset = np.random.SeedSequence(key).generate_state(1, np.uint64)
    rows = _mix_bits(peers.astype(np.uint64)[:, None] + offset)
    values = _mix_bits(rows + probes.astype(np.uint64))
    return (values >> np.uint64(32)) / 2**32, values.astype(np.uint32) / 2**32


def _convert_to_zipf(draws: np.ndarray, class_count: int) -> np.ndarray:
    """The probability of a class is about proportional to 1 / (index + 1), as for words."""
    return np.minimum(np.exp(draws * np.log(class_count + 1)).astype(np.int32), class_count) - 1


def _build_generator(generate_block: Callable, probe_count: int) -> VoteGenerator:
    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        indices = np.arange(probe_count)[probes]
        votes = np.empty((len(peers), len(indices)), np.int32)
        step = max(1, _BLOCK_VALUE_COUNT // len(indices))
        for start in range(0, len(peers), step):
            block = np.array(peers[start : start + step])
            votes[start : start + step] = generate_block(round_number, block, indices)
        return votes

    return generate_votes


def build_random_votes(seed: int) -> VoteGenerator:
    def generate_block(round_number: int, peers: np.ndarray, probes: np.ndarray) -> np.ndarray:
        return _draw_uniform([seed, round_number], peers, probes)[0] * CLASS_COUNT

    return _build_generator(generate_block, PROBE_COUNT)


def build_close_votes(seed: int) -> VoteGenerator:
    """Two classes get 45% each, so one lost or doubled vote changes many labels. 2% abstain."""

    def generate_block(round_number: int, peers: np.ndarray, probes: np.ndarray) -> np.ndarray:
        first, second = _draw_uniform([seed, round_number, 1], np.zeros(1), probes)
        draws, classes = _draw_uniform([seed, round_number, 2], peers, probes)
        classes = np.where(draws < 0.45, first, np.where(draws < 0.9, second, classes))
        return np.where(draws < 0.98, classes * CLASS_COUNT, ABSTAIN)

    return _build_generator(generate_block, PROBE_COUNT)


def count_value_bits(class_count: int) -> int:
    """Return the width of a value on an averaged probe."""
    return min(16, class_count.bit_length() - 1)


def build_sparse_votes(
    seed: int,
    probe_count: int = PROBE_COUNT,
    class_count: int = CLASS_COUNT,
    averaged_probe_count: int = 0,
) -> VoteGenerator:
    """60% of a vote abstains, 28% is the probe's usual label, and 12% is the peer's own.

    In each round another 1% is random. On every 50th probe, each peer picks one of two classes, so
    that ties occur. A peer votes on half of the averaged probes, but on every 10th only with
    probability 2%, so that means of two votes, ties in rounding and empty rows occur.
    """
    common = _convert_to_zipf(np.random.default_rng([seed]).random(probe_count), class_count)

    def generate_block(round_number: int, peers: np.ndarray, probes: np.ndarray) -> np.ndarray:
        draws, classes = _draw_uniform([seed, 0], peers, probes)
        changes, new_classes = _draw_uniform([seed, round_number], peers, probes)
        is_changed = changes < 0.01
        own = _convert_to_zipf(np.where(is_changed, new_classes, classes), class_count)
        vote = np.where(draws < 0.6, ABSTAIN, common[probes])
        vote = np.where(is_changed | (draws >= 0.88), own, vote)
        is_contested = probes % CONTESTED_PROBE_STRIDE == 10
        vote = np.where(is_contested, (common[probes] + (changes < 0.5)) % class_count, vote)
        if (is_averaged := probes >= probe_count - averaged_probe_count).any():
            values = new_classes * (2 ** count_value_bits(class_count) - 1)
            is_voted = changes < np.where(probes % 10, 0.5, 0.02)
            vote = np.where(is_averaged, np.where(is_voted, values, ABSTAIN), vote)
        return vote

    return _build_generator(generate_block, probe_count)
