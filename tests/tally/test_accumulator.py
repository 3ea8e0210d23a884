"""Paged tallies and their running sum, against counting all votes at once."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from tallynet.tally import steps
from tallynet.tally.accumulator import Accumulator
from tallynet.tally.histogram import Tally, count_votes, merge_tallies
from tallynet.tally.labels import elect_labels
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import MERGE_NANOSECONDS, run_steps
from tallynet.tally.stored_codec import encode_stored_tally

STEP_ENTRY_COUNT = 40


@pytest.fixture(autouse=True)
def shrink_steps(monkeypatch):
    monkeypatch.setattr(steps, "MAX_STEP_ENTRY_COUNT", STEP_ENTRY_COUNT)


def count_pages(votes, start=5):
    return PagedTally.from_tally(count_votes(votes, start))


def test_sum_after_additions_and_subtractions_equals_counting_at_once(votes, generator):
    accumulator = Accumulator(5, 5 + votes.shape[1])
    is_kept = generator.random(len(votes)) < 0.6
    for index, vote in enumerate(votes):
        run_steps(accumulator.add_tally(count_pages(vote[None]), checksum=1 << index))
        if generator.random() < 0.2:
            total = run_steps(accumulator.compute_total())
            assert total.join_pages() == count_votes(votes[: index + 1], 5)
    for index in np.flatnonzero(~is_kept).tolist():
        run_steps(accumulator.subtract_tally(count_pages(votes[index][None]), checksum=1 << index))

    assert run_steps(accumulator.compute_total()).join_pages() == count_votes(votes[is_kept], 5)
    assert accumulator.checksum == sum(1 << index for index in np.flatnonzero(is_kept).tolist())


def test_pages_have_the_digest_the_labels_and_the_rows_of_the_whole_tally(votes, generator):
    tally, paged = count_votes(votes, 5), count_pages(votes)
    assert run_steps(paged.compute_digest()) == tally.compute_digest()
    rule = (int(generator.integers(tally.start, tally.stop + 1)), 2)
    actual, expected = run_steps(paged.elect_labels(*rule)), elect_labels(tally, *rule)
    assert all(map(np.array_equal, actual, expected))
    start = int(generator.integers(tally.start, tally.stop))
    stop = int(generator.integers(start, tally.stop)) + 1
    assert paged.select_rows(start, stop).join_pages() == tally.select_rows(start, stop)


def test_pages_for_a_limit_depend_only_on_the_counts(votes):
    tally = count_votes(votes, 5)
    pages = list(count_pages(votes).iterate_pages(25))
    assert pages == list(PagedTally((tally,)).iterate_pages(25))
    assert PagedTally(tuple(pages)).join_pages() == tally
    assert all(len(page.classes) <= 25 for page in pages)
    assert all(len(left.classes) + right.row_lengths[0] > 25 for left, right in pairwise(pages))


def test_steps_and_held_entries_do_not_grow_with_the_votes():
    votes = np.random.default_rng(0).integers(4, size=(3_000, 30), dtype=np.int32)
    accumulator, costs, held_counts = Accumulator(0, 30), [], []
    for vote in votes:
        costs += accumulator.add_tally(count_pages(vote[None], 0))
        held_counts.append(sum(len(page.classes) for page in accumulator._pages))

    assert run_steps(accumulator.compute_total()).join_pages() == count_votes(votes, 0)
    assert max(costs) <= MERGE_NANOSECONDS * STEP_ENTRY_COUNT
    assert max(held_counts) <= 4 * 30 + 8 * STEP_ENTRY_COUNT


def test_merge_is_exact_if_rows_classes_and_counts_exceed_one_sort_key():
    row_count, top_class, count = 2**12, 2**24 - 1, 2**29
    classes, counts = np.full((2, row_count), [[top_class], [count]], np.int32)
    tally = Tally(0, row_count, count, np.arange(row_count + 1), classes, counts)
    merged = merge_tallies([tally, tally])
    assert merged == Tally(0, row_count, 2 * count, tally.row_offsets, classes, 2 * counts)


def test_incompatible_tallies_are_rejected():
    votes = np.zeros((2, 3), np.int32)
    with pytest.raises(ValueError, match="covers 1:4; expected 0:3"):
        run_steps(Accumulator(0, 3).add_tally(count_pages(votes, 1)))
    with pytest.raises(ValueError, match="starts at probe 4; expected 2 voters and probe 3"):
        PagedTally.from_parts([count_pages(votes, 0), count_pages(votes, 4)])
    with pytest.raises(ValueError, match="a tally of 1 voters"):
        PagedTally.from_parts([count_pages(votes, 0), count_pages(votes[:1], 3)])


@pytest.mark.parametrize(
    ("class_offset", "vote_count", "entry_bytes"),
    [(0, 1, 4), (2**15, 1, 6), (0, 2**15, 6), (2**15, 2**16, 8)],
)
def test_large_sum_is_narrowed_where_its_values_fit(class_offset, vote_count, entry_bytes):
    votes = class_offset + np.random.default_rng(0).integers(90, size=(30, 20), dtype=np.int32)
    accumulator, expected = Accumulator(0, 20), count_votes(votes, 0)
    for vote in votes:
        tally = count_votes(vote[None], 0)
        tally = replace(tally, voter_count=vote_count, counts=tally.counts * vote_count)
        run_steps(accumulator.add_tally(PagedTally.from_tally(tally)))
    expected = replace(expected, voter_count=30 * vote_count, counts=expected.counts * vote_count)

    total = run_steps(accumulator.compute_total())

    assert {page.classes.itemsize + page.counts.itemsize for page in total.pages} == {entry_bytes}
    assert total.join_pages() == expected
    assert np.array_equal(run_steps(total.elect_labels(20, 1)).vector, expected.compute_labels())
    for page in total.pages:
        wide_page = expected.select_rows(page.start, page.stop)
        assert encode_stored_tally(page) == encode_stored_tally(wide_page)
