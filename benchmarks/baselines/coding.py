"""The vote codec and the tally of the baselines. A vector has 16-bit classes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import zstandard
from numpy.typing import NDArray

from benchmarks.harness.workload import CLASS_COUNT, PROBE_COUNT

Vector = NDArray[np.uint16]

ABSTAIN_CODE = CLASS_COUNT
TALLY_THREAD_COUNT = 8
ZSTD_LEVEL = 9
BITMAP_BYTES = PROBE_COUNT // 8


def encode_vector(vector: Vector, previous_labels: Vector) -> bytes:
    """Compress a bitmap of the entries that differ from `previous_labels`, then those entries."""
    is_changed = vector != previous_labels
    changed_entries = vector[is_changed].tobytes()
    compressor = zstandard.ZstdCompressor(ZSTD_LEVEL).compressobj(
        BITMAP_BYTES + len(changed_entries)
    )
    return (
        compressor.compress(np.packbits(is_changed).tobytes())
        + compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
        + compressor.compress(changed_entries)
        + compressor.flush()
    )


def decode_vector(payload: bytes, previous_labels: Vector) -> Vector:
    data = zstandard.decompress(payload)
    is_changed = np.unpackbits(np.frombuffer(data, np.uint8, BITMAP_BYTES)).view(bool)
    vector = previous_labels.copy()
    vector[is_changed] = np.frombuffer(data, np.uint16, offset=BITMAP_BYTES)
    return vector


def compute_block_labels(votes: Vector) -> Vector:
    """Return the plurality class of each column of `votes`; ties go to the lowest class."""
    voter_count = len(votes)
    values = np.sort(np.ascontiguousarray(votes.T), kind="stable").ravel()
    is_run_start = np.concatenate([[True], values[1:] != values[:-1]])
    is_run_start[::voter_count] = True
    run_starts = np.flatnonzero(is_run_start)
    classes = values[run_starts]
    counts = np.diff(run_starts, append=len(values)) * (classes != ABSTAIN_CODE)
    first_runs = np.searchsorted(run_starts, np.arange(0, len(values), voter_count))
    return ~np.maximum.reduceat(counts << 16 | ~classes, first_runs).astype(np.uint16)


def compute_labels(votes: Vector) -> Vector:
    blocks = np.array_split(votes, max(1, votes.size // 250_000), axis=1)
    with ThreadPoolExecutor(TALLY_THREAD_COUNT) as executor:
        return np.concatenate(list(executor.map(compute_block_labels, blocks)))
