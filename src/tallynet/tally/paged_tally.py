"""A tally of any size, as pages of rows that one step can process."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from tallynet.tally import steps
from tallynet.tally.histogram import Tally, concatenate_tallies, hash_pages
from tallynet.tally.labels import Labels, concatenate_labels, elect_labels
from tallynet.tally.steps import SCAN_NANOSECONDS, Steps
from tallynet.tally.vector import IntegerArray, compute_boundaries


@dataclass(frozen=True, slots=True, eq=False)
class PagedTally:
    """One or more `pages` of adjacent ranges, in ascending order, and of the same voters."""

    pages: tuple[Tally, ...]

    @classmethod
    def from_tally(cls, tally: Tally) -> "PagedTally":
        """The pages share the memory of `tally`."""
        if len(tally.classes) <= steps.MAX_STEP_ENTRY_COUNT:
            return cls((tally,))
        ranges = iterate_page_ranges(tally.row_offsets, tally.start, steps.MAX_STEP_ENTRY_COUNT)
        return cls(tuple(tally.select_rows(start, stop) for start, stop in ranges))

    @classmethod
    def from_parts(cls, parts: Sequence["PagedTally"]) -> "PagedTally":
        """Join one or more tallies of adjacent ranges, in ascending order, without copying."""
        for left, right in pairwise(parts):
            if (right.start, right.voter_count) != (left.stop, left.voter_count):
                raise ValueError(
                    f"a tally of {right.voter_count} voters starts at probe {right.start};"
                    f" expected {left.voter_count} voters and probe {left.stop}"
                )
        return cls(tuple(page for part in parts for page in part.pages))

    @property
    def start(self) -> int:
        return self.pages[0].start

    @property
    def stop(self) -> int:
        return self.pages[-1].stop

    @property
    def voter_count(self) -> int:
        return self.pages[0].voter_count

    @property
    def entry_count(self) -> int:
        return sum(len(page.classes) for page in self.pages)

    def select_rows(self, start: int, stop: int) -> "PagedTally":
        """Return the tally of the probes `start` to `stop` - 1, which shares this one's memory."""
        if not self.start <= start < stop <= self.stop:
            raise ValueError(
                f"range is {start}:{stop}; expected a non-empty part of {self.start}:{self.stop}"
            )
        pages = (page for page in self.pages if page.start < stop and start < page.stop)
        return PagedTally(
            tuple(page.select_rows(max(start, page.start), min(stop, page.stop)) for page in pages)
        )

    def join_pages(self) -> Tally:
        return self.pages[0] if len(self.pages) == 1 else concatenate_tallies(self.pages)

    def iterate_pages(self, max_entry_count: int) -> Iterator[Tally]:
        """Yield the longest pages of at most `max_entry_count` entries, or of one row.

        They depend only on the counts, and not on `pages`.
        """
        if self.entry_count <= max_entry_count:
            yield self.join_pages()
            return
        offsets = compute_boundaries(np.concatenate([page.row_lengths for page in self.pages]))
        for start, stop in iterate_page_ranges(offsets, self.start, max_entry_count):
            yield self.select_rows(start, stop).join_pages()

    def compute_digest(self) -> Steps[bytes]:
        """Return `Tally.compute_digest` of all rows."""
        return hash_pages(self.pages)

    def elect_labels(self, first_averaged_probe: int, minimum_votes: int) -> Steps[Labels]:
        parts = []
        for page in self.pages:
            parts.append(elect_labels(page, first_averaged_probe, minimum_votes))
            yield SCAN_NANOSECONDS * len(page.classes)
        return concatenate_labels(parts)


def iterate_page_ranges(
    row_offsets: IntegerArray, start: int, max_entry_count: int
) -> Iterator[tuple[int, int]]:
    """Yield the probe ranges of the longest pages of at most `max_entry_count` entries.

    A longer row is a page of its own. `row_offsets` is as in a `Tally` that has this `start`.
    """
    first_row = 0
    while first_row < len(row_offsets) - 1:
        limit = row_offsets[first_row] + max_entry_count
        stop_row = max(first_row + 1, int(row_offsets.searchsorted(limit, side="right")) - 1)
        yield start + first_row, start + stop_row
        first_row = stop_row
