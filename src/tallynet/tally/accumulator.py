"""The running sum of tallies over one range of probes.

Added tallies wait until they have half as many entries as the sum, and are then merged into it,
page by page. So an added entry costs a constant time, and memory is a small multiple of the sum's
size, however many votes it has. Its pages are narrowed, which halves that size.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import islice

import numpy as np

from tallynet.tally import steps
from tallynet.tally.histogram import RowEntries, Tally, collect_entries, count_votes, sum_entries
from tallynet.tally.paged_tally import PagedTally, iterate_page_ranges
from tallynet.tally.steps import MERGE_NANOSECONDS, Call, Steps, run_calls
from tallynet.tally.vector import compute_boundaries

# A small sum is merged only after this many steps' entries, because each merge visits every row.
_MINIMUM_MERGE_STEP_COUNT = 8


def sum_page(entries: RowEntries, voter_count: int) -> Tally:
    return sum_entries(entries, voter_count).narrow_entries()


class Accumulator:
    """Each call must run to its end before the next one starts."""

    def __init__(self, start: int, stop: int) -> None:
        self.start = start
        self.stop = stop
        self.voter_count = 0
        self.checksum = 0  # the sum of those of the added tallies
        self._pages: list[Tally] = []  # of the sum, and then of the tallies that wait
        self._tally_count = 0  # in `_pages`, the sum included
        self._merged_entry_count = 0
        self._waiting_entry_count = 0

    def add_tally(self, tally: PagedTally, checksum: int = 0) -> Steps[None]:
        """Add the votes of other voters than those so far. `checksum` names them."""
        if (tally.start, tally.stop) != (self.start, self.stop):
            raise ValueError(
                f"tally covers {tally.start}:{tally.stop}; expected {self.start}:{self.stop}"
            )
        if self._tally_count:
            self._waiting_entry_count += tally.entry_count + self.stop - self.start
        else:
            self._merged_entry_count = tally.entry_count
        self._pages += tally.pages
        self._tally_count += 1
        self.voter_count += tally.voter_count
        self.checksum += checksum
        minimum = _MINIMUM_MERGE_STEP_COUNT * steps.MAX_STEP_ENTRY_COUNT
        if self._waiting_entry_count > max(self._merged_entry_count // 2, minimum):
            yield from self._merge_pages()

    def subtract_tally(self, tally: PagedTally, checksum: int = 0) -> Steps[None]:
        """Remove votes that have been added."""
        pages = (
            replace(page, voter_count=-page.voter_count, counts=-page.counts)
            for page in tally.pages
        )
        return self.add_tally(PagedTally(tuple(pages)), -checksum)

    def compute_total(self) -> Steps[PagedTally]:
        if not self._tally_count:
            no_votes = np.zeros((0, self.stop - self.start), np.int32)
            return PagedTally((count_votes(no_votes, self.start),))
        if self._tally_count > 1:
            yield from self._merge_pages()
        return PagedTally(tuple(self._pages))

    def _merge_pages(self) -> Steps[None]:
        row_lengths = np.zeros(self.stop - self.start, np.int64)
        for page in self._pages:
            row_lengths[page.start - self.start : page.stop - self.start] += page.row_lengths
            yield page.stop - page.start
        offsets, merged = compute_boundaries(row_lengths), list[Tally]()
        ranges = iterate_page_ranges(offsets, self.start, steps.MAX_STEP_ENTRY_COUNT)
        while window := list(islice(ranges, steps.PARALLEL_CALL_COUNT)):
            calls = [
                Call(
                    sum_page,
                    (collect_entries(self._pages, start, stop), self.voter_count),
                    MERGE_NANOSECONDS
                    * int(offsets[stop - self.start] - offsets[start - self.start]),
                )
                for start, stop in window
            ]
            self._pages = [page for page in self._pages if page.stop > window[-1][1]]  # frees them
            merged += yield from run_calls(calls)
        self._pages, self._tally_count, self._waiting_entry_count = merged, 1, 0
        self._merged_entry_count = sum(len(page.classes) for page in merged)


def sum_tallies(tallies: Sequence[PagedTally]) -> Steps[PagedTally]:
    """Return the sum of one or more tallies of the same range and of disjoint voters."""
    accumulator = Accumulator(tallies[0].start, tallies[0].stop)
    for tally in tallies:
        yield from accumulator.add_tally(tally)
    return (yield from accumulator.compute_total())
