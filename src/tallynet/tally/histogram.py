"""Exact sparse vote counts for a range of probes."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import chain, pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.steps import SCAN_NANOSECONDS, Steps, run_steps
from tallynet.tally.vector import (
    ABSTAIN,
    CountExponents,
    IntegerArray,
    Integers,
    Vector,
    find_run_boundaries,
)

_INT16_MAXIMUM = 2**15 - 1
_INT32_BITS = 31
_INT64_BITS = 63
_CLASS_MASK = (1 << _INT32_BITS) - 1


@dataclass(frozen=True, slots=True, eq=False)
class Tally:
    """count[probe, class] of `voter_count` voters for the probes `start` to `stop` - 1.

    The arrays are read-only and in CSR form: the entries of probe `start` + i are
    `row_offsets[i]:row_offsets[i + 1]`, with ascending `classes` and positive `counts`. Both are
    int32, or narrower after `narrow_entries`.
    """

    start: int
    stop: int
    voter_count: int
    row_offsets: IntegerArray
    classes: Integers
    counts: Integers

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

    def narrow_entries(self) -> "Tally":
        """Return an equal tally, whose arrays are int16 if their values fit."""
        return replace(self, classes=_narrow_array(self.classes), counts=_narrow_array(self.counts))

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
        scores = (counts << _INT32_BITS) | (np.int32(_CLASS_MASK) - self.classes)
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
        return run_steps(hash_pages([self]))


def _narrow_array(values: Integers) -> Integers:
    """No value may be negative."""
    return values.astype(np.int16) if values.max(initial=0) <= _INT16_MAXIMUM else values


def hash_pages(pages: Sequence[Tally]) -> Steps[bytes]:
    """Return `concatenate_tallies(pages).compute_digest()`."""
    digest = hashlib.sha256()
    for values in chain(
        [np.array([pages[0].start, pages[-1].stop - pages[0].start])],
        (page.row_lengths for page in pages),
        (page.classes for page in pages),
        (page.counts for page in pages),
    ):
        digest.update(values.astype("<u4").data)
        yield SCAN_NANOSECONDS * len(values)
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
    return merge_rows(tallies, *ranges.pop(), sum(tally.voter_count for tally in tallies))


@dataclass(frozen=True, eq=False)
class RowEntries:
    """What several tallies have for the probes `start` to `stop` - 1, in lists of their arrays."""

    start: int
    stop: int
    rows: list[IntegerArray]  # counted from `start`
    lengths: list[IntegerArray]  # of those rows
    classes: list[Integers]
    counts: list[Integers]

    def __reduce__(self) -> tuple[Any, ...]:
        """A few long arrays are pickled much faster than hundreds of short ones."""
        lists = (self.rows, self.lengths, self.classes, self.counts)
        return RowEntries, (self.start, self.stop, *([np.concatenate(item)] for item in lists))

    def select_rows(self, start: int, stop: int) -> "RowEntries":
        rows, lengths = np.concatenate(self.rows) + self.start, np.concatenate(self.lengths)
        is_selected = (rows >= start) & (rows < stop)
        entries = is_selected.repeat(lengths)
        classes, counts = (np.concatenate(item)[entries] for item in (self.classes, self.counts))
        rows, lengths = rows[is_selected] - start, lengths[is_selected]
        return RowEntries(start, stop, [rows], [lengths], [classes], [counts])


def merge_rows(tallies: Sequence[Tally], start: int, stop: int, voter_count: int) -> Tally:
    """Return the sum of the entries that `tallies` have for the probes `start` to `stop` - 1.

    At least one must have such a probe. Counts may be negative, if each sum is 0 to `voter_count`.
    """
    return sum_entries(collect_entries(tallies, start, stop), voter_count)


def collect_entries(tallies: Sequence[Tally], start: int, stop: int) -> RowEntries:
    """The result shares the memory of `tallies`."""
    row_indices = np.arange(stop - start, dtype=np.int64)
    rows, lengths, classes, counts = [], [], [], []
    for tally in tallies:
        first, last = max(start, tally.start), min(stop, tally.stop)
        if first <= last:
            offsets = tally.row_offsets[first - tally.start : last - tally.start + 1]
            rows.append(row_indices[first - start : last - start])
            lengths.append(offsets[1:] - offsets[:-1])
            classes.append(tally.classes[offsets[0] : offsets[-1]])
            counts.append(tally.counts[offsets[0] : offsets[-1]])
    return RowEntries(start, stop, rows, lengths, classes, counts)


def sum_entries(source: RowEntries, voter_count: int) -> Tally:
    start, stop = source.start, source.stop
    # An entry is the bit fields (row, class, count), so one vectorized sort moves all three.
    entries = np.concatenate(source.classes, dtype=np.int64)
    class_bits, count_bits = int(entries.max(initial=0)).bit_length(), voter_count.bit_length()
    if (stop - start).bit_length() + class_bits + count_bits > _INT64_BITS:
        halves = (
            source.select_rows(*half) for half in pairwise((start, (start + stop) // 2, stop))
        )
        return concatenate_tallies([sum_entries(half, voter_count) for half in halves])
    count_mask = (1 << count_bits) - 1
    entries |= (np.concatenate(source.rows) << class_bits).repeat(np.concatenate(source.lengths))
    entries <<= count_bits
    entries |= np.concatenate(source.counts, dtype=np.int32) & count_mask
    entries.sort()
    # Sums are taken modulo 2^`count_bits`, so neither the other fields nor an overflow matter.
    sums = entries.astype(np.uint32).cumsum(dtype=np.uint32)
    entries >>= count_bits
    last_entries = find_run_boundaries(entries)[1:] - 1
    keys, totals = entries.take(last_entries), sums.take(last_entries)
    totals[1:] -= totals[:-1]
    totals &= count_mask
    if not totals.all():
        keys, totals = keys[totals != 0], totals[totals != 0]
    row_offsets = keys.searchsorted(np.arange(stop - start + 1, dtype=np.int64) << class_bits)
    keys &= (1 << class_bits) - 1
    return Tally(
        start, stop, voter_count, row_offsets, keys.astype(np.int32), totals.view(np.int32)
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
        np.concatenate([tally.classes for tally in tallies], dtype=np.int32),
        np.concatenate([tally.counts for tally in tallies], dtype=np.int32),
    )
