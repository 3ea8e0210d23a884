"""A partial tally travels in pages of rows, since it grows with the voters beyond any frame.

The consumer requests each page after the previous one has arrived. So no send queue holds more than
one, and a transfer continues with another executor where it has stopped.
"""

from dataclasses import replace

from tallynet.protocol.placement.task_graph import Edge
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.tally.paged_tally import PagedTally

# An entry takes about 2 bytes, and at most 20. A longer row is a page of its own.
MAX_PAGE_ENTRY_COUNT = 2**18


def select_page(output: Output, edge: Edge, row_offset: int) -> Output:
    """Return the page of `edge` that follows its first `row_offset` rows."""
    if (tally := output.tally) is None:
        return output
    rows = tally.select_rows(edge.start + row_offset, edge.stop)
    return replace(output, tally=PagedTally((next(rows.iterate_pages(MAX_PAGE_ENTRY_COUNT)),)))


class PageBuffer:
    """The pages of one edge that have arrived."""

    def __init__(self, edge: Edge) -> None:
        self._edge = edge
        self._pages: list[Output] = []
        self.row_count = 0

    def add_page(self, page: Output) -> Output | None:
        """Add the page that follows `row_count` rows. Return the whole output after the last."""
        if page.tally is None:
            return page
        if self._pages and replace(page, tally=None) != replace(self._pages[0], tally=None):
            self._pages, self.row_count = [], 0  # the executors have counted different closed sets
            return None
        self._pages.append(page)
        self.row_count = page.tally.stop - self._edge.start
        if page.tally.stop < self._edge.stop:
            return None
        tallies = [item.tally for item in self._pages if item.tally is not None]
        return page if len(tallies) == 1 else replace(page, tally=PagedTally.from_parts(tallies))
