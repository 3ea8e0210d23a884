"""Sparse (context, word) counts in sorted arrays."""

from typing import NamedTuple

import numpy as np

from tallynet.learning.learner import Array

WORD_BITS = 21  # three words fit in one int64 key
WORD_MASK = (1 << WORD_BITS) - 1


def append_words(context_keys: Array, words: Array) -> Array:
    """Return the key of each context extended by one word. A single word is its own key."""
    return np.asarray(context_keys.astype(np.int64) << WORD_BITS | words)


def look_up_values(sorted_keys: Array, values: Array, keys: Array, default: Array | int) -> Array:
    """Return the value stored under each of `keys`, or `default` where there is none."""
    if len(sorted_keys) == 0:
        return np.full(keys.shape, default, values.dtype)
    positions = np.searchsorted(sorted_keys, keys).clip(max=len(sorted_keys) - 1)
    return np.where(sorted_keys[positions] == keys, values[positions], default)


def find_context_groups(sorted_keys: Array) -> tuple[Array, Array]:
    """Return the start and the length of each run of keys with the same context."""
    starts = np.flatnonzero(np.diff(sorted_keys >> WORD_BITS, prepend=-1))
    return starts, np.diff(starts, append=len(sorted_keys))


def select_best_keys(sorted_keys: Array, scores: Array) -> Array:
    """Return the key with the highest score in each context; ties go to the lowest word."""
    starts, lengths = find_context_groups(sorted_keys)
    is_best = scores == np.repeat(np.maximum.reduceat(scores, starts), lengths)
    best_keys = sorted_keys[is_best]
    return np.asarray(best_keys[find_context_groups(best_keys)[0]])


class SparseCounts(NamedTuple):
    keys: Array  # sorted and unique
    counts: Array

    @classmethod
    def from_keys(cls, keys: Array, weights: Array | None = None) -> "SparseCounts":
        unique_keys, inverse = np.unique(keys, return_inverse=True)
        return cls(unique_keys, np.bincount(inverse, weights).astype(np.float64))

    def get_counts(self, keys: Array) -> Array:
        return look_up_values(self.keys, self.counts, keys, 0)

    def add_counts(self, other: "SparseCounts") -> "SparseCounts":
        keys = np.concatenate([self.keys, other.keys])
        order = np.argsort(keys, kind="stable")  # merges the two sorted runs in linear time
        starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
        counts = np.concatenate([self.counts, other.counts])[order]
        return SparseCounts(keys[order[starts]], np.add.reduceat(counts, starts))

    def select_entries(self, mask: Array) -> "SparseCounts":
        return SparseCounts(self.keys[mask], self.counts[mask])

    def normalize_contexts(self, total: float) -> "SparseCounts":
        """Scale the counts of each context so that they sum to `total`."""
        starts, lengths = find_context_groups(self.keys)
        sums = np.repeat(np.add.reduceat(self.counts, starts), lengths)
        return SparseCounts(self.keys, self.counts * total / sums)
