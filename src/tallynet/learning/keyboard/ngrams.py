"""The words that follow each context, with their counts."""

from typing import Self

import numpy as np

from tallynet.learning.keyboard.tokens import ABSENT, find_word_positions, select_contexts
from tallynet.learning.learner import Array
from tallynet.learning.sparse_counts import WORD_BITS, WORD_MASK, append_words, find_context_groups

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def hash_contexts(contexts: Array) -> Array:
    """Return a 42-bit key for each row. Leading `ABSENT` columns do not change it.

    A lookup among a million contexts finds the wrong one once in four million.
    """
    state = np.zeros(len(contexts), np.uint64)
    for column in contexts.T:
        state = (state + (column - ABSENT).astype(np.uint64)) * _MULTIPLIER
        state ^= state >> np.uint64(29)
    return ((state * _MULTIPLIER) >> np.uint64(WORD_BITS + 1)).astype(np.int64)


def count_context_words(contexts: Array) -> Array:
    """Return the order of each context."""
    return np.asarray(np.count_nonzero(contexts != ABSENT, axis=1))


class NgramTable:
    """One row for each context of `order` words: the entries `offsets[row]:offsets[row + 1]`.

    The last row is empty, and stands for every context that the table does not have.
    """

    def __init__(self, order: int, keys: Array, counts: Array) -> None:
        """`keys` are sorted and distinct results of `append_words` on context keys."""
        self.order = order
        starts, _ = find_context_groups(keys)
        self._context_keys = np.append(keys[starts] >> WORD_BITS, np.iinfo(np.int64).max)
        self.offsets = np.append(starts, [len(keys)] * 2).astype(np.int32)
        self.words = (keys & WORD_MASK).astype(np.int32)
        self.counts = counts.astype(np.float32)
        self.totals = np.append(np.add.reduceat(self.counts, starts), np.float32(0))

    @classmethod
    def from_tokens(cls, order: int, tokens: Array, discount: float = 0) -> Self:
        """Count the n-grams of `tokens`, and subtract `discount` from each count."""
        positions = find_word_positions(tokens)
        contexts = select_contexts(tokens, positions, order)
        keys = append_words(hash_contexts(contexts), tokens[positions])
        if order:
            keys = keys[contexts[:, 0] != ABSENT]
        keys, counts = np.unique(keys, return_counts=True)
        return cls(order, keys, counts - discount)

    def find_rows(self, contexts: Array) -> Array:
        """Return the row of the last `order` words of each context."""
        keys = hash_contexts(contexts[:, contexts.shape[1] - self.order :])
        rows = self._context_keys.searchsorted(keys)
        return np.where(self._context_keys[rows] == keys, rows, len(self._context_keys) - 1)

    def get_lengths(self, rows: Array) -> Array:
        return np.asarray(self.offsets[rows + 1] - self.offsets[rows])

    def list_entries(self, rows: Array) -> tuple[Array, Array]:
        """Return, for each entry of `rows`, the index of its row in `rows` and its own index."""
        lengths = self.get_lengths(rows)
        indices = np.arange(len(rows)).repeat(lengths)
        shifts = self.offsets[rows + 1] - lengths.cumsum()
        return indices, np.arange(len(indices)) + shifts.repeat(lengths)

    def find_entries(self, rows: Array, words: Array) -> Array:
        """Return the entry of each word in its row, or the number of entries if there is none."""
        low, stop = self.offsets[rows], self.offsets[rows + 1]
        if len(self.words) == 0:
            return np.asarray(low)
        high = stop
        while (is_open := low < high).any():  # a binary search in every row at once
            middle = (low + high) // 2
            is_below = is_open & (self.words.take(middle, mode="clip") < words)
            low, high = np.where(is_below, middle + 1, low), np.where(is_below, high, middle)
        is_found = (low < stop) & (self.words.take(low, mode="clip") == words)
        return np.where(is_found, low, len(self.words))

    def compute_shares(self, word_weights: Array | None = None, exponent: float = 1) -> Array:
        """Return each entry's share of the weighted counts of its row, and then one 0."""
        counts = self.counts**exponent
        if word_weights is not None:
            counts *= word_weights[self.words]
        totals = np.add.reduceat(counts, self.offsets[:-2]).repeat(np.diff(self.offsets[:-1]))
        return np.append(counts / totals, np.float32(0))
