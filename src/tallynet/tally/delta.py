"""The streams of a vector that is coded against reference labels.

Probes with equal labels tend to have similar contexts, so a voter tends to treat them alike. The
probes of each part are therefore in the order of `ClassRanking.sort_probes`, which gives long runs.
A *miss* is a class other than the probe's label, and an *abstention* is ABSTAIN on a probe that has
a label. The message of a part (entropy.py) has these streams:

- 1, 2 (runs.py): for each probe, whether it is a miss.
- 3, 4 (runs.py): for each probe, whether it is an abstention. The value at a miss is ignored.
- 5, 6 (runs.py): for each miss, whether it is coded as a repeat of the previous one.
- 7, 8 (dictionary.py): the class rank of each other miss.

journal/decisions/codec.md has the gain of each.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from tallynet.tally.dictionary import bound_rank_bits, decode_ranks, encode_ranks
from tallynet.tally.entropy import Stream, decode_streams, encode_streams
from tallynet.tally.reference import ClassRanking
from tallynet.tally.runs import decode_flags, encode_runs, find_runs, group_indices
from tallynet.tally.vector import (
    ABSTAIN,
    DecodeError,
    Flags,
    IntegerArray,
    Vector,
    compute_boundaries,
    compute_lengths,
    find_run_boundaries,
)

_STREAM_COUNT = 8
# Rarer repeats are coincidences of frequent classes, whose ranks are shorter than a run.
_MINIMUM_REPEAT_PERCENT = 10
# With fewer misses the bound rarely decides, and is not computed. This affects speed only.
_MINIMUM_BOUNDED_MISS_PERCENT = 80


class Delta(NamedTuple):
    """How consecutive parts, each in the order of `sort_probes`, differ from their labels."""

    is_abstention: Flags
    miss_indices: IntegerArray
    miss_classes: Vector


def encode_delta(
    vector: Vector,
    labels: Vector,
    order: IntegerArray,
    boundaries: IntegerArray,
    ranking: ClassRanking,
) -> list[bytes]:
    """Return a message for each part of `vector`. `order` is the result of `sort_probes`."""
    # Each step frees its arrays before the next, since fresh memory costs more than the arithmetic.
    return encode_streams(
        _build_streams(_compute_delta(vector, labels, order), boundaries, ranking)
    )


def is_delta_longer(
    vector: Vector,
    labels: Vector,
    boundaries: IntegerArray,
    ranking: ClassRanking,
    sizes: Sequence[int],
) -> bool:
    """Return True only if no message of `encode_delta` would be shorter than its one of `sizes`.

    It bounds the ranks of the misses alone, which decides it for an incompressible vector.
    """
    is_miss = (vector != labels) & (vector != ABSTAIN)
    if 100 * np.count_nonzero(is_miss) < _MINIMUM_BOUNDED_MISS_PERCENT * len(vector):
        return False
    miss_indices = is_miss.nonzero()[0]
    ranks = Stream(ranking.get_ranks(vector[is_miss]), miss_indices.searchsorted(boundaries))
    for start, stop in pairwise(miss_boundaries := ranks.boundaries.tolist()):
        ranks.values[start:stop].sort()
    runs = find_run_boundaries(ranks.values, miss_boundaries)
    if _are_repeats_coded(len(miss_indices) - (len(runs) - 1), len(miss_indices)):
        return False  # in some order of the probes, misses would have no rank
    return bool((bound_rank_bits(ranks, runs, ranking) >= 8 * np.array(sizes)).all())


def decode_delta(
    messages: Sequence[bytes], boundaries: IntegerArray, ranking: ClassRanking
) -> Delta:
    """Return the delta that `messages` encode. Raise DecodeError if any of them is invalid."""
    streams = decode_streams(messages, _STREAM_COUNT)
    is_miss = decode_flags(streams[0], streams[1], boundaries)
    is_abstention = decode_flags(streams[2], streams[3], boundaries) > is_miss
    repeat_gaps, repeat_lengths, dictionary, indices = streams[4:]
    classes = ranking.get_classes(decode_ranks(dictionary, indices, ranking.rank_count))
    miss_indices = is_miss.nonzero()[0]
    miss_boundaries = miss_indices.searchsorted(boundaries)
    is_repeat = decode_flags(repeat_gaps, repeat_lengths, miss_boundaries)
    repeat_counts = compute_boundaries(repeat_lengths.values + 1).take(repeat_lengths.boundaries)
    if np.count_nonzero(miss_boundaries - repeat_counts != indices.boundaries):
        raise DecodeError("a message's number of classes does not match its misses")
    if len(classes) < len(miss_indices):
        first_misses = miss_boundaries[:-1][compute_lengths(miss_boundaries) > 0]
        if np.count_nonzero(is_repeat.take(first_misses)):
            raise DecodeError("the first miss of a message is a repeat")
        classes = classes.take((~is_repeat).cumsum() - 1)
    return Delta(is_abstention, miss_indices, classes)


def _compute_delta(vector: Vector, labels: Vector, order: IntegerArray) -> Delta:
    # 0 for a match, 1 for an abstention and 2 for a miss.
    outcomes = (vector != labels).view(np.uint8) * ((vector != ABSTAIN).view(np.uint8) + 1)
    outcomes = outcomes.take(order)
    miss_indices = (outcomes == 2).nonzero()[0]
    return Delta(outcomes == 1, miss_indices, vector.take(order.take(miss_indices)))


def _build_streams(delta: Delta, boundaries: IntegerArray, ranking: ClassRanking) -> list[Stream]:
    is_abstention, miss_indices, misses = delta
    miss_boundaries = miss_indices.searchsorted(boundaries)
    miss_runs = group_indices(miss_indices, miss_boundaries)
    # A miss copies the preceding flag, so that it interrupts no run of abstentions.
    is_abstention[miss_indices] = is_abstention.take(miss_runs.starts - 1).repeat(miss_runs.lengths)
    is_repeat = _find_repeats(misses, miss_boundaries)
    new_misses = (~is_repeat).nonzero()[0]
    ranks = ranking.get_ranks(misses.take(new_misses))
    return [
        *encode_runs(miss_runs, boundaries),
        *encode_runs(find_runs(is_abstention, boundaries), boundaries),
        *encode_runs(find_runs(is_repeat, miss_boundaries), miss_boundaries),
        *encode_ranks(Stream(ranks, new_misses.searchsorted(miss_boundaries)), ranking),
    ]


def _find_repeats(misses: Vector, boundaries: IntegerArray) -> Flags:
    is_repeat = np.empty(len(misses) + 1, np.bool_)  # with an element for the last boundary
    np.equal(misses[1:], misses[:-1], out=is_repeat[1:-1])
    is_repeat[boundaries] = False
    if not _are_repeats_coded(int(np.count_nonzero(is_repeat)), len(misses)):
        is_repeat.fill(False)
    return is_repeat[:-1]


def _are_repeats_coded(repeat_count: int, miss_count: int) -> bool:
    return 100 * repeat_count >= _MINIMUM_REPEAT_PERCENT * miss_count
