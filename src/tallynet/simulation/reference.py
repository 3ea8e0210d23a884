"""A naive tally that shares no code with the production one."""

import hashlib
from collections.abc import Sequence
from fractions import Fraction
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike

from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector

Row = Vector  # of shape (2, entry count): the classes in ascending order, and their counts
_CHUNK_PROBE_COUNT = 1_000  # bounds the memory for a large fleet


def count_rows(vectors: Sequence[Vector]) -> list[Row]:
    return [
        np.array(np.unique(classes[classes != -1], return_counts=True), np.int32)
        for start in range(0, len(vectors[0]), _CHUNK_PROBE_COUNT)
        for classes in np.array(
            [vector[start : start + _CHUNK_PROBE_COUNT] for vector in vectors]
        ).T
    ]


def compute_labels(rows: list[Row], averaged_probe_count: int, minimum_votes: int) -> Labels:
    boundary = len(rows) - averaged_probe_count
    results = [*map(_compute_plurality, rows[:boundary]), *map(_compute_mean, rows[boundary:])]
    labels = [label if count >= minimum_votes else -1 for label, count in results]
    exponents = [(count // minimum_votes).bit_length() - 1 for _, count in results]
    return Labels(np.array(labels), np.array(exponents, np.int8) if minimum_votes > 1 else None)


def _compute_plurality(row: Row) -> tuple[int, int]:
    """Return the label and the number of votes for it. `argmax` takes the first of a tie."""
    label, count = row[:, row[1].argmax()].tolist() if row.size else (-1, 0)
    return label, count


def _compute_mean(row: Row) -> tuple[int, int]:
    values = np.repeat(*row).tolist()
    return round(Fraction(sum(values), len(values))) if values else -1, len(values)


def hash_integers(values: ArrayLike) -> bytes:
    return hashlib.sha256(np.asarray(values, "<i4").tobytes()).digest()


def compute_tally_digest(rows: list[Row], part_starts: list[int], radix: int) -> bytes:
    digests = []
    for start, stop in pairwise([*part_starts, len(rows)]):
        header = [start, stop - start, *(row.shape[1] for row in rows[start:stop])]
        entries = np.hstack([np.empty((2, 0), np.int32), *rows[start:stop]])
        digests.append(hash_integers(np.append(header, entries)))
    while True:
        groups = [digests[start : start + radix] for start in range(0, len(digests), radix)]
        digests = [hashlib.sha256(b"".join(group)).digest() for group in groups]
        if len(digests) == 1:
            return digests[0]
