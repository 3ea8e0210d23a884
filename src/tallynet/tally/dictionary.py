"""Class ranks as two streams, which make the frequent ranks of each part small.

1. A dictionary, which may be empty: the gaps of the ascending keys `tier * rank_count + rank`. The
   encoder puts more frequent ranks in higher tiers.
2. For each rank: its index from the end of the dictionary, or the rank plus its length.
"""

import numpy as np

from tallynet.tally.entropy import (
    Stream,
    accumulate_gaps,
    compute_bit_lengths,
    compute_gaps,
    count_stream_bits,
)
from tallynet.tally.reference import ClassRanking, sort_indices
from tallynet.tally.vector import IntegerArray, Integers, compute_lengths, find_run_boundaries

_TIER_COUNT = 32
# With fewer ranks in the mean part, a dictionary saves about 1% of the bytes, and is not built.
_MINIMUM_RANKS_PER_PART = 256


def encode_ranks(ranks: Stream, ranking: ClassRanking) -> tuple[Stream, Stream]:
    """Return the dictionaries and the indices."""
    part_count, rank_count = len(ranks.boundaries) - 1, ranking.rank_count
    if ranking.ranked_count and len(ranks.values) < _MINIMUM_RANKS_PER_PART * part_count:
        return Stream(ranks.values[:0], np.zeros_like(ranks.boundaries)), ranks
    # Without ranked classes no rank is small, so even a single occurrence gains from an entry.
    minimum_count = 2 if ranking.ranked_count else 1
    order = sort_indices(ranks.values, rank_count, ranks.boundaries.tolist())
    sorted_ranks = ranks.values.take(order)
    runs = find_run_boundaries(sorted_ranks, ranks.boundaries.tolist())
    counts, distinct_ranks = compute_lengths(runs), sorted_ranks.take(runs[:-1])
    entries = (counts >= minimum_count).nonzero()[0]
    distinct_boundaries = runs.searchsorted(ranks.boundaries)
    boundaries = entries.searchsorted(distinct_boundaries)
    tiers = compute_bit_lengths(counts.take(entries) // minimum_count) - 1
    entry_order = sort_indices(tiers, _TIER_COUNT, boundaries.tolist())
    entries = entries.take(entry_order)
    keys = tiers.take(entry_order).astype(np.int64) * rank_count + distinct_ranks.take(entries)

    lengths = compute_lengths(boundaries)
    distinct_indices = distinct_ranks + lengths.repeat(compute_lengths(distinct_boundaries))
    distinct_indices[entries] = boundaries[1:].repeat(lengths) - np.arange(1, len(entries) + 1)
    indices = np.empty_like(order)
    indices[order] = distinct_indices.repeat(counts)
    return Stream(compute_gaps(keys, boundaries, 0), boundaries), Stream(indices, ranks.boundaries)


def bound_rank_bits(ranks: Stream, runs: IntegerArray, ranking: ClassRanking) -> IntegerArray:
    """Return a lower bound of the bits that each part has in the streams of `encode_ranks`.

    The `ranks` of each part are sorted, and `runs` are the boundaries of the equal ones.
    A rank that occurs more than once counts as 0, the shortest integer.
    """
    distinct_ranks, counts = ranks.values.take(runs[:-1]), compute_lengths(runs)
    if ranking.ranked_count:  # a single rank has no entry, so its index is at least the rank
        indices = (distinct_ranks * (counts == 1)).repeat(counts)
        return count_stream_bits(Stream(indices, ranks.boundaries))
    # Each rank has an entry, and so its own index. Leaving tier 0 only widens the others' gaps.
    boundaries = runs.searchsorted(ranks.boundaries)
    gaps = compute_gaps(distinct_ranks, boundaries, 0) * (counts == 1)
    indices = np.arange(len(counts)) - boundaries[:-1].repeat(compute_lengths(boundaries))
    streams = (Stream(gaps, boundaries), Stream(indices, boundaries))
    return count_stream_bits(streams[0]) + count_stream_bits(streams[1])


def decode_ranks(dictionary: Stream, indices: Stream, rank_count: int) -> Integers:
    """Invert `encode_ranks`. The values of `indices` are overwritten."""
    if not len(dictionary.values):
        return indices.values
    entries = accumulate_gaps(dictionary, 0, _TIER_COUNT * rank_count) % rank_count
    counts = compute_lengths(indices.boundaries)
    ranks = indices.values
    ranks -= compute_lengths(dictionary.boundaries).repeat(counts)
    entry_indices = (dictionary.boundaries[:-1] - 1).repeat(counts)
    entry_indices -= ranks
    np.copyto(ranks, entries.astype(np.int32).take(entry_indices, mode="clip"), where=ranks < 0)
    return ranks
