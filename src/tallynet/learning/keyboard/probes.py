"""How the words after a context map to probes and classes. It is part of the task format.

A context has a size, in sixteenths of a probe. One of 16 or more has that many whole probes, its
buckets, and each accepts only some words, so it elects several. Smaller contexts share a probe:
most of them elect nothing, and the rest a frequent word. Each gets a range of the classes, and
accepts only as many of the most frequent words.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tallynet.learning.learner import Array
from tallynet.tally.vector import ABSTAIN

PROBE_SIZE = 16


class Labels(NamedTuple):
    """Elected words. A word had from 1 to 2 times `minimum_label_votes << exponent` votes."""

    contexts: Array
    words: Array
    exponents: Array

    def select_rows(self, rows: Array) -> "Labels":
        return Labels(*(column[rows] for column in self))


def count_probes(sizes: Array) -> int:
    return -(-int(sizes.sum()) // PROBE_SIZE)


class Probes:
    """The probes of a round. A *cell* is a probe and a class: `probe * class_count + class`."""

    def __init__(
        self, groups: Sequence[tuple[Array, Array]], class_count: int, pass_index: int
    ) -> None:
        """Each group has contexts and their sizes. It does not move the groups before it."""
        self._class_count = class_count
        self._pass_index = pass_index
        parts, first_cell = [], 0
        for contexts, sizes in groups:
            # Predictions follow the last word, so a range of sorted probes reveals few others.
            order = np.lexsort((*contexts.T, sizes < PROBE_SIZE))
            stops = first_cell + sizes[order].astype(np.int64).cumsum() * class_count // PROBE_SIZE
            parts.append(
                (contexts[order], sizes[order], stops - np.diff(stops, prepend=first_cell))
            )
            first_cell += count_probes(sizes) * class_count
        self.contexts, self._sizes, self._first_cells = map(
            np.concatenate, zip(*parts, strict=True)
        )

    def encode_words(self, indices: Array, words: Array) -> tuple[Array, Array]:
        """Return the probe and the class of each word after `contexts[indices]`, or `ABSTAIN`."""
        sizes, words = self._sizes[indices].astype(np.int64), words.astype(np.int64)
        bucket_counts = np.maximum(sizes // PROBE_SIZE, 1)
        # Each pass through the pool puts other words together.
        buckets = (words + self._pass_index * (words // bucket_counts)) % bucket_counts
        cells = self._first_cells[indices] + buckets * self._class_count + words
        is_accepted = (words >= 0) & (words < sizes * self._class_count // PROBE_SIZE)
        probes, classes = np.divmod(cells, self._class_count)
        return np.where(is_accepted, probes, ABSTAIN), classes

    def decode_labels(self, labels: Array, exponents: Array) -> Labels:
        """Ignore a label that is not of these probes, or that its probe does not accept."""
        probes = np.flatnonzero(labels != ABSTAIN).astype(np.int64)  # also on 32-bit platforms
        cells = probes * self._class_count + labels[probes]
        indices = self._first_cells.searchsorted(cells, "right") - 1
        words = ((cells - self._first_cells[indices]) % self._class_count).astype(np.int32)
        is_accepted = self.encode_words(indices, words)[0] == probes
        return Labels(self.contexts[indices], words, exponents[probes]).select_rows(is_accepted)
