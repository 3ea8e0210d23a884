"""What the reference labels predict: which classes are frequent, and which probes are alike."""

from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise

import numpy as np

from tallynet.tally.vector import (
    ABSTAIN,
    IntegerArray,
    Integers,
    Vector,
    cast_indices,
    check_limit,
    find_run_boundaries,
)


class ClassRanking:
    """Maps classes to ranks, so that frequent classes become small integers.

    The n classes of `labels` have the ranks 0 to n - 1, by descending frequency and then ascending
    class. Any other class c has the rank n + c.
    """

    def __init__(self, labels: Vector, class_count: int) -> None:
        sorted_labels = np.sort(labels)
        sorted_labels = sorted_labels[sorted_labels.searchsorted(np.int32(ABSTAIN + 1)) :]
        boundaries = find_run_boundaries(sorted_labels)
        order = sort_indices(len(labels) + boundaries[:-1] - boundaries[1:], len(labels))
        self._ranked_classes = sorted_labels.take(boundaries.take(order))
        self.class_count = class_count
        self.ranked_count = len(order)
        self.rank_count = self.ranked_count + class_count

    @cached_property
    def _ranks_by_class(self) -> Vector:
        ranks = np.arange(self.ranked_count, self.rank_count + 1, dtype=np.int32)
        ranks[self._ranked_classes] = np.arange(self.ranked_count)
        ranks[ABSTAIN] = self.ranked_count  # for `sort_probes`
        return ranks

    @cached_property
    def _differences_by_rank(self) -> Vector:
        """Class minus rank. The last element applies to all higher ranks too."""
        differences = -np.arange(self.ranked_count + 1, dtype=np.int32)
        differences[:-1] += self._ranked_classes
        return differences

    def get_ranks(self, classes: Integers) -> Vector:
        return self._ranks_by_class.take(classes)

    def get_classes(self, ranks: Integers) -> Vector:
        """Return the classes of decoded `ranks`; raise DecodeError if a rank does not exist."""
        check_limit(ranks, self.rank_count)
        classes = self._differences_by_rank.take(cast_indices(ranks), mode="clip")
        classes += ranks
        return classes

    def sort_probes(self, labels: Vector, part_boundaries: Sequence[int] = ()) -> IntegerArray:
        """Return the order of a range of the reference by part, rank (ABSTAIN last) and probe."""
        if not self.ranked_count:
            return np.arange(len(labels))
        return sort_indices(self.get_ranks(labels), self.ranked_count + 1, part_boundaries)


def sort_indices(keys: Integers, limit: int, part_boundaries: Sequence[int] = ()) -> IntegerArray:
    """Return the stable argsort of `keys` in 0 to `limit` - 1, separately within each part."""
    # A vectorized sort of (key, index) pairs is faster than NumPy's stable argsort.
    index_width = len(keys).bit_length()
    if limit << index_width > 2**63:  # the ranks of the keys have at most `index_width` bits
        keys, limit = np.unique(keys, return_inverse=True)[1], len(keys)
    pairs = np.left_shift(
        keys, index_width, dtype=np.int32 if limit << index_width <= 2**31 else np.int64
    )
    del keys  # It may be a temporary array, whose memory the next one can reuse.
    pairs |= np.arange(len(pairs), dtype=pairs.dtype)
    for start, stop in pairwise(part_boundaries or (0, len(pairs))):
        pairs[start:stop].sort()
    pairs &= (1 << index_width) - 1
    return cast_indices(pairs)
