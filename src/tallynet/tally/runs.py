"""Flags as two streams that describe their runs of true values. No run spans two parts.

1. The number of false values before each run, minus 1 except for the first run of a part.
2. The length of each run, minus 1.
"""

from typing import NamedTuple

import numpy as np

from tallynet.tally.entropy import Stream, accumulate_gaps, compute_gaps
from tallynet.tally.packing import build_bitmap, unpack_bitmap
from tallynet.tally.vector import (
    DecodeError,
    Flags,
    IntegerArray,
    compute_lengths,
    find_run_boundaries,
)


class Runs(NamedTuple):
    starts: IntegerArray
    lengths: IntegerArray


def find_runs(flags: Flags, boundaries: IntegerArray) -> Runs:
    """Return the runs of true values in the parts that `boundaries` delimit."""
    # Element i is set if the flags i - 1 and i are in one run.
    is_joined = np.empty(len(flags) + 1, np.bool_)
    np.logical_and(flags[:-1], flags[1:], out=is_joined[1:-1])
    is_joined[boundaries] = False
    starts, lasts = (flags > is_joined[:-1]).nonzero()[0], (flags > is_joined[1:]).nonzero()[0]
    return Runs(starts, lasts - starts + 1)


def group_indices(indices: IntegerArray, index_boundaries: IntegerArray) -> Runs:
    """Return the result of `find_runs`, given the ascending `indices` of the true values."""
    firsts = find_run_boundaries(indices - np.arange(len(indices)), index_boundaries.tolist())
    return Runs(indices.take(firsts[:-1]), compute_lengths(firsts))


def encode_runs(runs: Runs, boundaries: IntegerArray) -> tuple[Stream, Stream]:
    starts, lengths = runs
    run_boundaries = starts.searchsorted(boundaries)
    gaps = compute_gaps(starts + lengths, run_boundaries, boundaries) - lengths
    return Stream(gaps, run_boundaries), Stream(lengths - 1, run_boundaries)


def decode_flags(gaps: Stream, excess_lengths: Stream, boundaries: IntegerArray) -> Flags:
    """Invert `find_runs` and `encode_runs`."""
    if np.count_nonzero(gaps.boundaries != excess_lengths.boundaries):
        raise DecodeError("a message has different numbers of run gaps and run lengths")
    count = int(boundaries[-1])
    if not len(gaps.values):
        return np.zeros(count, np.bool_)
    lengths = excess_lengths.values + 1
    stop_gaps = Stream(gaps.values + lengths, gaps.boundaries)
    stops = accumulate_gaps(stop_gaps, boundaries[:-1], compute_lengths(boundaries) + 1)
    # As an integer, a run is 2^stop - 2^start. This is several times faster than np.repeat.
    size = count // 8 + 1
    start_bits = int.from_bytes(build_bitmap(stops - lengths, size).data, "little")
    stop_bits = int.from_bytes(build_bitmap(stops, size).data, "little")
    return unpack_bitmap((stop_bits - start_bits).to_bytes(size, "little"))[:count]
