"""A naive tally that shares no code with the production one."""

import hashlib
import struct
from collections import Counter
from collections.abc import Sequence
from fractions import Fraction
from itertools import pairwise

Row = list[tuple[int, int]]  # (class, count), by ascending class


def count_rows(vectors: Sequence[list[int]], probe_count: int) -> list[Row]:
    return [
        sorted(Counter(vector[probe] for vector in vectors if vector[probe] != -1).items())
        for probe in range(probe_count)
    ]


def compute_labels(
    rows: list[Row], averaged_probe_count: int = 0, minimum_votes: int = 1
) -> list[int]:
    boundary = len(rows) - averaged_probe_count
    labels = [*map(_compute_plurality, rows[:boundary]), *map(_compute_mean, rows[boundary:])]
    exponents = compute_count_exponents(rows, averaged_probe_count, minimum_votes)
    return [
        -1 if exponent < 0 else label for label, exponent in zip(labels, exponents, strict=True)
    ]


def compute_count_exponents(
    rows: list[Row], averaged_probe_count: int, minimum_votes: int
) -> list[int]:
    counts, boundary = [[0, *dict(row).values()] for row in rows], len(rows) - averaged_probe_count
    vote_counts = [*map(max, counts[:boundary]), *map(sum, counts[boundary:])]
    return [(vote_count // minimum_votes).bit_length() - 1 for vote_count in vote_counts]


def _compute_plurality(row: Row) -> int:
    return min(row, key=lambda entry: (-entry[1], entry[0]), default=(-1, 0))[0]


def _compute_mean(row: Row) -> int:
    values = [value for value, count in row for _ in range(count)]
    return round(Fraction(sum(values), len(values))) if values else -1


def hash_integers(values: Sequence[int]) -> bytes:
    return hashlib.sha256(struct.pack(f"<{len(values)}i", *values)).digest()


def compute_tally_digest(rows: list[Row], part_starts: list[int], radix: int) -> bytes:
    digests = []
    for start, stop in pairwise([*part_starts, len(rows)]):
        part = rows[start:stop]
        columns = [entry[column] for column in (0, 1) for row in part for entry in row]
        digests.append(hash_integers([start, len(part), *map(len, part), *columns]))
    while True:
        groups = [digests[start : start + radix] for start in range(0, len(digests), radix)]
        digests = [hashlib.sha256(b"".join(group)).digest() for group in groups]
        if len(digests) == 1:
            return digests[0]
