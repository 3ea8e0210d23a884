"""Exact sparse vote counts for a range of probes."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.vector import (
    ABSTAIN,
    CountExponents,
    IntegerArray,
    Vector,
    find_run_boundaries,
)

_INT32_BITS = 31
_CLASS_MASK = (1 << _INT32_BITS) - 1


@dataclass(frozen=True, slots=True, eq=False)
class Tally:
    """count[probe, class] of `voter_count` voters for the probes `start` to `stop` - 1.

    The arrays are read-only and in CSR form: the entries of probe `start` + i are
    `row_offsets[i]:row_offsets[i + 1]`, with ascending `classes` and positive `counts`.
    """

    start: int
    stop: int
    voter_count: int
    row_offsets: IntegerArray
    classes: NDArray[np.int32]
    counts: NDArray[np.int32]

    def __post_init__(self) -> None:
        for array in (self.row_offsets, self.classes, self.counts):
            array.setflags(write=False)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Tally)
            and self.voter_count == other.voter_count
            and self.compute_digest() == other.compute_digest()
        )

    @property
    def row_lengths(self) -> IntegerArray:
        """The number of entries in each row."""
        return self.row_offsets[1:] - self.row_offsets[:-1]

    def select_rows(self, start: int, stop: int) -> "Tally":
        """Return the tally of the probes `start` to `stop` - 1, which shares this one's memory."""
        if not self.start <= start <= stop <= self.stop:
            raise ValueError(
                f"range is {start}:{stop}; expected a part of {self.start}:{self.stop}"
            )
        offsets = self.row_offsets[start - self.start : stop - self.start + 1]
        entries = slice(offsets[0], offsets[-1])
        classes, counts = self.classes[entries], self.counts[entries]
        return Tally(start, stop, self.voter_count, offsets - offsets[0], classes, counts)

    def compute_labels(
        self, first_averaged_probe: int | None = None, minimum_votes: int = 1
    ) -> Vector:
        """Return each row's most frequent class, and the lowest on a tie.

        From `first_averaged_probe` on, the label is the row's mean class, rounded half to even,
        and all votes of the row are votes for it. With under `minimum_votes`, it is ABSTAIN.
        """
        labels, vote_counts = self._elect_labels(first_averaged_probe)
        labels[vote_counts < minimum_votes] = ABSTAIN
        return labels

    def compute_count_exponents(
        self, first_averaged_probe: int | None = None, minimum_votes: int = 1
    ) -> CountExponents:
        """Return floor(log2(votes / `minimum_votes`)) of each label, and -1 where there is none."""
        _, vote_counts = self._elect_labels(first_averaged_probe)
        exponents: CountExponents = (np.frexp(vote_counts // minimum_votes)[1] - 1).astype(np.int8)
        return exponents

    def _elect_labels(self, first_averaged_probe: int | None) -> tuple[Vector, IntegerArray]:
        """Return each row's label, whatever its number of votes, and that number."""
        labels = np.full(self.stop - self.start, ABSTAIN, np.int32)
        label_counts = np.zeros(len(labels), np.int64)
        rows = self.row_lengths.nonzero()[0]
        counts = self.counts.astype(np.int64)
        scores = (counts << _INT32_BITS) | (_CLASS_MASK - self.classes)
        best_scores = np.maximum.reduceat(scores, self.row_offsets[rows])
        labels[rows], label_counts[rows] = ~best_scores & _CLASS_MASK, best_scores >> _INT32_BITS
        if first_averaged_probe is not None and first_averaged_probe < self.stop:
            rows = rows[rows >= first_averaged_probe - self.start]
            vote_counts = np.add.reduceat(counts, self.row_offsets[rows])
            sums = np.add.reduceat(counts * self.classes, self.row_offsets[rows])
            quotients, remainders = np.divmod(sums, vote_counts)
            labels[rows] = quotients + (2 * remainders + quotients % 2 > vote_counts)
            label_counts[rows] = vote_counts
        return labels, label_counts

    def compute_digest(self) -> bytes:
        """Return the SHA-256 of this sequence of little-endian uint32 values.

        1. `start`, then the number of rows.
        2. The number of entries of each row.
        3. The class of each entry, in CSR order.
        4. The count of each entry, in CSR order.
        """
        digest = hashlib.sha256()
        header = np.array([self.start, self.stop - self.start])
        for values in (header, self.row_lengths, self.classes, self.counts):
            digest.update(values.astype("<u4").data)
        return digest.digest()


def count_votes(votes: NDArray[np.int32], start: int) -> Tally:
    """Return the tally of `votes[voter, probe - start]`."""
    voter_count, row_count = votes.shape
    sorted_votes = np.array(votes.T, np.int32, order="C")
    sorted_votes.sort()
    classes = sorted_votes.ravel()
    boundaries = find_run_boundaries(classes, range(0, len(classes), voter_count or 1))
    cast_runs = (classes.take(boundaries[:-1]) != ABSTAIN).nonzero()[0]
    run_starts = boundaries.take(cast_runs)
    counts = (boundaries[1:].take(cast_runs) - run_starts).astype(np.int32)
    row_offsets = run_starts.searchsorted(np.arange(row_count + 1) * voter_count)
    return Tally(
        start, start + row_count, voter_count, row_offsets, classes.take(run_starts), counts
    )


def merge_tallies(tallies: Sequence[Tally]) -> Tally:
    """Return the sum of one or more tallies of the same range and of disjoint voters."""
    ranges = {(tally.start, tally.stop) for tally in tallies}
    if len(ranges) != 1:
        raise ValueError(f"tallies cover the ranges {sorted(ranges)}; expected exactly one range")
    if len(tallies) == 1:
        return tallies[0]
    start, stop = ranges.pop()
    row_keys = np.arange(stop - start + 1, dtype=np.int64) << _INT32_BITS
    keys = np.concatenate([row_keys[:-1].repeat(t.row_lengths) | t.classes for t in tallies])
    # The stable sort merges the runs that are already sorted.
    order = keys.argsort(kind="stable")
    keys = keys.take(order)
    run_starts = find_run_boundaries(keys)[:-1]
    counts = np.concatenate([tally.counts for tally in tallies]).take(order)
    keys = keys.take(run_starts)
    return Tally(
        start,
        stop,
        sum(tally.voter_count for tally in tallies),
        keys.searchsorted(row_keys),
        (keys & _CLASS_MASK).astype(np.int32),
        np.add.reduceat(counts, run_starts, dtype=np.int32),
    )


def concatenate_tallies(tallies: Sequence[Tally]) -> Tally:
    """Join one or more tallies of adjacent ranges, in ascending order, and of the same voters."""
    voter_counts = {tally.voter_count for tally in tallies}
    if len(voter_counts) != 1:
        raise ValueError(f"voter counts are {sorted(voter_counts)}; expected exactly one value")
    for left, right in pairwise(tallies):
        if left.stop != right.start:
            raise ValueError(f"a tally starts at probe {right.start}; expected {left.stop}")
    return Tally(
        tallies[0].start,
        tallies[-1].stop,
        voter_counts.pop(),
        np.concatenate([[0], *(tally.row_lengths for tally in tallies)]).cumsum(),
        np.concatenate([tally.classes for tally in tallies]),
        np.concatenate([tally.counts for tally in tallies]),
    )
