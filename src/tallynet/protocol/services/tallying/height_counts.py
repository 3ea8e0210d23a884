"""What this peer has computed from the votes of one height.

All of it stays valid after the height's decision, unless it is of a closing entry that was dropped.
"""

from collections.abc import Callable, Sequence

from tallynet.protocol.environment.outbox import Outbox
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.task_graph import Task, TaskGraph
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.services.tallying.fragment_store import FragmentStore, VoteKey
from tallynet.protocol.services.tallying.slice_counter import SliceCounter
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.protocol.services.tallying.work_queue import WorkGroup
from tallynet.tally.codec import VectorCodec


class HeightCounts:
    def __init__(
        self,
        outbox: Outbox,
        create_work_group: Callable[[], WorkGroup],
        fragments: FragmentStore,
        codec: VectorCodec,
        is_current: bool,
    ) -> None:
        self._outbox = outbox
        self.create_work_group = create_work_group
        self._fragments = fragments
        self._codec = codec
        self._is_current = is_current
        self._counters: dict[tuple[int, int, int | None], SliceCounter] = {}
        self.tallies: dict[Task, Output] = {}  # the finished ones among those of the `Final`
        self._on_fragments: Callable[[list[VoteKey]], None] = lambda _: None
        fragments.set_listener(self._add_votes)

    @property
    def is_empty(self) -> bool:
        return not (self._counters or self.tallies)

    def set_listener(self, on_fragments: Callable[[list[VoteKey]], None]) -> None:
        """Call `on_fragments` with the votes of each addition of dispersed or restored ones."""
        self._on_fragments = on_fragments

    def get_counter(
        self, cell: Cell, slice_index: int, recovered_checksum: int | None = None
    ) -> SliceCounter:
        """Return that of the cell's closed set, or of its share of a recovered batch."""
        if (key := (cell.index, slice_index, recovered_checksum)) not in self._counters:
            self._counters[key] = SliceCounter(
                self._outbox,
                self.create_work_group(),
                self._fragments,
                self._codec,
                cell,
                slice_index,
            )
            if self._is_current:
                self._counters[key].add_votes(self._fragments.locations)
        return self._counters[key]

    def discard_counter(self, counter: SliceCounter) -> None:
        """The next `get_counter` starts again, for another closed set than that of `counter`."""
        counter.cancel_counting()
        self._counters = {key: item for key, item in self._counters.items() if item is not counter}

    def discard_outputs(self) -> None:
        self.tallies.clear()
        self._remove_listeners()

    def end_height(self, graph: TaskGraph, checksums: Sequence[int] | None) -> None:
        """`checksums` are those of the `Final`, by cell. Without one, no task has a consumer."""
        self._is_current, self._on_fragments = False, lambda _: None
        self._remove_listeners()
        self.tallies = {
            task: output
            for task, output in self.tallies.items()
            if checksums is not None
            and output.closed_set_checksum
            == combine_checksums(checksums[cell] for cell in graph.list_cells(task))
        }

    def close(self) -> None:
        """Also break the reference cycles, which frees the memory at once."""
        self._fragments.set_listener(lambda _: None)
        self._on_fragments = lambda _: None
        for counter in self._counters.values():
            counter.cancel_counting()
        self._counters, self.tallies = {}, {}

    def _add_votes(self, votes: list[VoteKey]) -> None:
        for counter in list(self._counters.values()):
            counter.add_votes(votes)
        self._on_fragments(votes)

    def _remove_listeners(self) -> None:
        for counter in self._counters.values():
            counter.remove_listener()
