"""The tally, labels and digests as docs/http-api.md defines them, without tallynet's code."""

import hashlib
from fractions import Fraction
from itertools import pairwise

import numpy as np
from scipy.sparse import csr_matrix

from benchmarks.harness.workload import Votes, Workload

# Above this many values in all votes of a round, only the tally rows that were read are counted.
MAX_COUNTED_VALUE_COUNT = 110_000_000


def is_fully_checked(workload: Workload) -> bool:
    return workload.peer_count * workload.probe_count <= MAX_COUNTED_VALUE_COUNT


def list_round_reads(workload: Workload) -> tuple[str, ...]:
    """Return the operations with which every peer must serve every final round."""
    return ("labels", "record", "exponents")[: 2 + (workload.minimum_label_votes > 1)]


def count_votes(votes: Votes, class_count: int) -> csr_matrix:
    probe_count = votes.shape[1]
    row_keys = np.arange(probe_count + 1) * class_count
    key_type = np.min_scalar_type(row_keys[-1])
    batches = [(row_keys[:-1] + vote)[vote >= 0].astype(key_type) for vote in votes]
    keys, counts = np.unique(np.concatenate([np.empty(0, key_type), *batches]), return_counts=True)
    row_offsets = np.searchsorted(keys, row_keys.astype(key_type))
    return csr_matrix((counts, keys % class_count, row_offsets), (probe_count, class_count))


def count_label_votes(tally: csr_matrix, averaged_probe_count: int) -> np.ndarray:
    """Return the highest count of each row, or the sum of the counts for an averaged probe."""
    is_averaged = np.arange(tally.shape[0]) >= tally.shape[0] - averaged_probe_count
    sums = tally @ np.ones(tally.shape[1], np.int64)
    return np.where(is_averaged, sums, tally.max(axis=1).toarray().ravel())


def compute_exponents(tally: csr_matrix, averaged_probe_count: int, minimum_votes: int) -> bytes:
    """Return floor(log2(votes / `minimum_votes`)) of each label as an int8; -1 if there is none."""
    ratios = count_label_votes(tally, averaged_probe_count) // minimum_votes
    return np.array([ratio.bit_length() - 1 for ratio in ratios.tolist()], np.int8).tobytes()


def compute_labels(
    tally: csr_matrix, averaged_probe_count: int = 0, minimum_votes: int = 1
) -> np.ndarray:
    """Return the class with the highest count; the lowest in a tie; -1 below `minimum_votes`.

    The label of an averaged probe is the mean of its votes, rounded half to even.
    """
    class_count = tally.shape[1]
    scores = tally.data.astype(np.int64) * class_count + (class_count - 1 - tally.indices)
    rows = np.flatnonzero(np.diff(tally.indptr))
    labels = np.full(tally.shape[0], -1, "<i4")
    labels[rows] = class_count - 1 - np.maximum.reduceat(scores, tally.indptr[rows]) % class_count
    sums, counts = tally @ np.arange(class_count), tally @ np.ones(class_count, np.int64)
    for row in rows[rows >= tally.shape[0] - averaged_probe_count]:
        labels[row] = round(Fraction(int(sums[row]), int(counts[row])))
    if minimum_votes > 1:
        labels[count_label_votes(tally, averaged_probe_count) < minimum_votes] = -1
    return labels


def compute_rows_digest(rows: csr_matrix, first_row: int) -> str:
    digest = hashlib.sha256()
    for values in ([first_row, rows.shape[0]], np.diff(rows.indptr), rows.indices, rows.data):
        digest.update(np.asarray(values).astype("<u4").tobytes())
    return digest.hexdigest()


def compute_tally_digest(tally: csr_matrix, part_starts: list[int], radix: int) -> str:
    parts = pairwise([*part_starts, tally.shape[0]])
    digests = [compute_rows_digest(tally[start:stop], start) for start, stop in parts]
    while True:
        groups = [
            "".join(digests[start : start + radix]) for start in range(0, len(digests), radix)
        ]
        digests = [hashlib.sha256(bytes.fromhex(group)).hexdigest() for group in groups]
        if len(digests) == 1:
            return digests[0]
