import hashlib
import struct
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from tallynet.simulation import reference
from tallynet.tally.histogram import Tally, concatenate_tallies, count_votes, merge_tallies
from tallynet.tally.vector import ABSTAIN, Vector, split_range


def count_naively(votes: Vector) -> list[list[tuple[int, int]]]:
    return [sorted(Counter(c for c in row if c != ABSTAIN).items()) for row in votes.T.tolist()]


def list_rows(tally: Tally) -> list[list[tuple[int, int]]]:
    entries = list(zip(tally.classes.tolist(), tally.counts.tolist(), strict=True))
    return [entries[first:last] for first, last in pairwise(tally.row_offsets)]


def test_counts_labels_and_digest_match_the_naive_reference(votes: Vector) -> None:
    tally, rows = count_votes(votes, 5), count_naively(votes)
    assert list_rows(tally) == rows
    assert (tally.start, tally.stop, tally.voter_count) == (5, 5 + len(rows), len(votes))
    assert tally.counts.sum() == np.count_nonzero(votes != ABSTAIN)
    expected_labels = [max(row, key=lambda e: e[1], default=(ABSTAIN,))[0] for row in rows]
    assert tally.compute_labels().tolist() == expected_labels
    values = [5, len(rows), *map(len, rows), *(e[i] for i in (0, 1) for row in rows for e in row)]
    expected_digest = hashlib.sha256(struct.pack(f"<{len(values)}I", *values)).digest()
    assert tally.compute_digest() == expected_digest


def test_merging_and_concatenating_equal_counting_at_once(votes: Vector) -> None:
    tally = count_votes(votes, 5)
    assert merge_tallies([count_votes(part, 5) for part in np.array_split(votes, 3)]) == tally
    parts = [tally.select_rows(*bounds) for bounds in pairwise(split_range(5, tally.stop, 3))]
    assert parts[1] == count_votes(votes[:, parts[1].start - 5 : parts[1].stop - 5], parts[1].start)
    assert concatenate_tallies(parts) == tally


def test_tie_goes_to_the_lowest_class_and_empty_row_abstains() -> None:
    votes = np.array([[7, -1, -1, -1], [3, -1, -1, -1], [-1, -1, 0, -1]], np.int32)
    assert count_votes(votes, 0).compute_labels().tolist() == [3, -1, 0, -1]
    assert count_votes(votes[:0], 0).compute_labels().tolist() == [-1] * 4


@pytest.mark.parametrize("averaged_count", [0, 1, 7])
def test_averaged_labels_of_any_range_match_the_naive_reference(
    votes: Vector, averaged_count: int
) -> None:
    tally, averaged_count = count_votes(votes, 0), min(averaged_count, votes.shape[1])
    parts = [tally.select_rows(*bounds) for bounds in pairwise(split_range(0, tally.stop, 3))]
    labels = np.concatenate([part.compute_labels(tally.stop - averaged_count) for part in parts])
    expected = reference.compute_labels(reference.count_rows(list(votes)), averaged_count, 1)
    assert labels.tolist() == expected.vector.tolist()


def test_mean_excludes_abstentions_and_rounds_half_to_even() -> None:
    votes = np.array([[0, 0, 1, 0, -1, -1], [9, 1, 2, 1, -1, -1], [9, -1, -1, 1, 5, -1]], np.int32)
    assert count_votes(votes, 0).compute_labels(0).tolist() == [6, 0, 2, 1, 5, -1]
    assert count_votes(votes, 0).compute_labels(1).tolist() == [9, 0, 2, 1, 5, -1]


def test_sum_of_an_averaged_row_exceeds_32_bits() -> None:
    votes = np.repeat(np.array([[2**24 - 1], [2**24 - 3]], np.int32), 1000, axis=0)
    assert count_votes(votes, 0).compute_labels(0).tolist() == [2**24 - 2]


def test_counts_exceed_16_bits() -> None:
    votes = np.repeat(np.array([[1], [70_000]], np.int32), [65_535, 65_537], axis=0)
    tally = merge_tallies([count_votes(votes[::2], 0), count_votes(votes[1::2], 0)])
    assert list_rows(tally) == [[(1, 65_535), (70_000, 65_537)]]
    assert tally.compute_labels().tolist() == [70_000]


def test_counting_does_not_modify_the_votes_and_the_tally_is_read_only() -> None:
    votes = np.array([[2], [1]], np.int32)
    tally = count_votes(votes, 0)
    assert votes.tolist() == [[2], [1]]
    with pytest.raises(ValueError, match="read-only"):
        tally.counts[0] = 9


def test_incompatible_tallies_are_rejected() -> None:
    votes = np.zeros((2, 3), np.int32)
    tally = count_votes(votes, 0)
    with pytest.raises(ValueError, match="one range"):
        merge_tallies([tally, count_votes(votes, 1)])
    with pytest.raises(ValueError, match="starts at probe 4; expected 3"):
        concatenate_tallies([tally, count_votes(votes, 4)])
    with pytest.raises(ValueError, match="voter counts"):
        concatenate_tallies([tally, count_votes(votes[:1], 3)])
    with pytest.raises(ValueError, match="range is 1:4"):
        tally.select_rows(1, 4)


@pytest.mark.parametrize("minimum_votes", [1, 2, 3])
def test_minimum_votes_and_count_exponents_match_the_naive_reference(
    votes: Vector, minimum_votes: int
) -> None:
    tally = count_votes(votes, 0)
    winners = [max(row, key=lambda e: e[1], default=(ABSTAIN, 0)) for row in count_naively(votes)]
    expected_labels = [label if count >= minimum_votes else ABSTAIN for label, count in winners]
    assert tally.compute_labels(None, minimum_votes).tolist() == expected_labels
    expected_exponents = [(count // minimum_votes).bit_length() - 1 for _, count in winners]
    assert tally.compute_count_exponents(None, minimum_votes).tolist() == expected_exponents


def test_count_exponent_changes_at_each_doubling_of_the_minimum() -> None:
    vote_counts = np.array([0, 2, 3, 5, 6, 11, 12, 47, 48])
    tally = count_votes(np.where(np.arange(48)[:, None] < vote_counts, 7, -1).astype(np.int32), 0)
    assert tally.compute_labels(None, 3).tolist() == [-1, -1, 7, 7, 7, 7, 7, 7, 7]
    assert tally.compute_count_exponents(None, 3).tolist() == [-1, -1, 0, 0, 1, 1, 2, 3, 4]


def test_minimum_of_an_averaged_probe_applies_to_all_of_its_votes() -> None:
    tally = count_votes(np.array([[1, 1, 1], [2, 2, 2], [3, 3, -1]], np.int32), 0)
    assert tally.compute_labels(1, 3).tolist() == [-1, 2, -1]
    assert tally.compute_count_exponents(1, 3).tolist() == [-1, 0, -1]
