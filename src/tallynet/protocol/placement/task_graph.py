"""The tasks that turn the cells' closed sets into labels.

    COUNT   one task per cell and data slice; counts that slice of the cell's votes
    MERGE   butterfly levels; each task adds up to `merge_radix` groups of cells over a probe range
    SUM     only if the round's ledger lists voters; adds their tally over a probe range
    LABEL   takes the complete tally of a probe range; returns its labels and digest
    GATHER  concatenates up to `gather_radix` ranges; the last one runs on the proposer

A *fold* stores the tally of a decided height, through a second tree:

    STORE     takes the complete tally of adjacent ranges; stores its blobs, returns the digests
    MANIFEST  concatenates the lists of blobs of up to `gather_radix` ranges

The inputs of a task cover disjoint cells or disjoint probes, and each is a pure function of the
closed sets. So a task can run on several peers, any number of times, and no vote is added twice.
"""

import bisect
import enum
import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import NamedTuple

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PROPOSER_COUNT
from tallynet.protocol.versions import VERSION_8
from tallynet.tally.vector import split_range

# A MERGE task receives about this many times the bytes that one task below it produces.
MERGE_LOAD_FACTOR = 3
# Part of the disk format, like all part bounds: `Final.tally_digest` hashes the parts.
SUM_PART_COUNT = 128
# From cluster version 8, fewer probes have fewer parts, since each blob costs its own requests.
MIN_SUM_PART_COUNT, PROBES_PER_SUM_PART = 12, 390
# Each keeper hears from every STORE task. So above this number, each joins several MERGE tasks.
MAX_STORE_TASK_COUNT = 64


class TaskKind(enum.Enum):
    COUNT = enum.auto()
    MERGE = enum.auto()
    SUM = enum.auto()
    LABEL = enum.auto()
    GATHER = enum.auto()
    STORE = enum.auto()
    MANIFEST = enum.auto()


CELL_KINDS = (TaskKind.COUNT, TaskKind.MERGE)
FOLD_KINDS = (TaskKind.STORE, TaskKind.MANIFEST)
_COLOCATED_KINDS = (TaskKind.LABEL, TaskKind.STORE)  # they run where their first input is


class Task(NamedTuple):
    stage: Natural
    group: Natural  # of cells
    part: Natural  # of the probes


class Edge(NamedTuple):
    """Probes `start` to `stop - 1` of the output of `task`."""

    task: Task
    start: Natural
    stop: Natural


@dataclass(frozen=True)
class _Stage:
    kind: TaskKind
    group_bounds: list[int]  # group g takes groups group_bounds[g:g + 2] of the stage below
    part_bounds: list[int]  # part p covers probes part_bounds[p:p + 2]
    first_worker: int = 0

    @property
    def group_count(self) -> int:
        return len(self.group_bounds) - 1

    @property
    def part_count(self) -> int:
        return len(self.part_bounds) - 1


@lru_cache(maxsize=1)
def list_sum_bounds(settings: Settings) -> list[int]:
    """They do not depend on the layout, so a part's running sum outlives a height."""
    probe_count, part_count = settings.probe_count, SUM_PART_COUNT
    if settings.cluster_version >= VERSION_8:
        part_count = min(part_count, max(MIN_SUM_PART_COUNT, probe_count // PROBES_PER_SUM_PART))
    return split_range(0, probe_count, min(part_count, probe_count))


def iterate_sum_executors(layout: Layout, part: int) -> Iterator[int]:
    if layout.has_standby_sums:
        yield from layout.iterate_stable_workers(part)
    yield from layout.iterate_workers(PROPOSER_COUNT + part)


def list_sum_parts(settings: Settings, layout: Layout, peer: int, rank: int) -> list[int]:
    """Return the parts of the SUM stage whose executor number `rank`, from 0, is `peer`."""
    return [
        part
        for part in range(len(list_sum_bounds(settings)) - 1)
        if peer in itertools.islice(iterate_sum_executors(layout, part), rank, rank + 1)
    ]


@lru_cache(maxsize=4)
def _plan_stages(
    settings: Settings, cell_count: int, slice_count: int, has_sum: bool
) -> list[_Stage]:
    slice_bounds = split_range(0, settings.probe_count, slice_count)
    stages = [_Stage(TaskKind.COUNT, list(range(cell_count + 1)), slice_bounds)]
    first_worker = PROPOSER_COUNT

    def add_stage(kind: TaskKind, group_bounds: list[int], part_bounds: list[int]) -> None:
        nonlocal first_worker
        stages.append(stage := _Stage(kind, group_bounds, part_bounds, first_worker))
        first_worker += stage.group_count * stage.part_count

    while (below := stages[-1]).group_count > 1:
        group_count = -(-below.group_count // settings.merge_radix)
        split_count = -(-below.group_count // (group_count * MERGE_LOAD_FACTOR))
        bounds = [0]
        for start, stop in itertools.pairwise(below.part_bounds):
            bounds += split_range(start, stop, min(split_count, stop - start))[1:]
        add_stage(TaskKind.MERGE, split_range(0, below.group_count, group_count), bounds)
    if has_sum:
        bounds = list_sum_bounds(settings)
        stages.append(_Stage(TaskKind.SUM, [0, 1], bounds, PROPOSER_COUNT))
    tally_bounds = stages[-1].part_bounds
    step = 1 if has_sum else -(-stages[-1].part_count // MAX_STORE_TASK_COUNT)
    for leaf_kind, inner_kind, bounds in (
        (TaskKind.LABEL, TaskKind.GATHER, tally_bounds),
        (*FOLD_KINDS, [*tally_bounds[:-1:step], settings.probe_count]),
    ):
        stages.append(_Stage(leaf_kind, [0, 1], bounds))
        while stages[-1].kind is leaf_kind or len(bounds) > 2:
            bounds = [*bounds[: -1 : settings.gather_radix], settings.probe_count]
            add_stage(inner_kind, [0, 1], bounds)
    return stages


class TaskGraph:
    def __init__(
        self,
        settings: Settings,
        layout: Layout,
        has_sum: bool = False,
        cells: PeerSet | None = None,
    ) -> None:
        """With `cells`, no task needs an input from any other cell."""
        self._layout = layout
        self._settings = settings
        self._has_sum = has_sum
        self._cells = cells

    @cached_property
    def _stages(self) -> list[_Stage]:
        layout = self._layout
        return _plan_stages(self._settings, len(layout.cells), layout.slice_count, self._has_sum)

    @cached_property
    def _tally_stage(self) -> int:
        return [stage.kind for stage in self._stages].index(TaskKind.LABEL) - 1

    @cached_property
    def root(self) -> Task:
        return Task([stage.kind for stage in self._stages].index(TaskKind.STORE) - 1, 0, 0)

    @cached_property
    def fold_root(self) -> Task:
        return Task(len(self._stages) - 1, 0, 0)

    @cached_property
    def count_fanout(self) -> int:
        """The number of tasks among which a COUNT task's output is split."""
        return len(self.list_consumers(Task(0, 0, 0)))

    @property
    def tally_part_starts(self) -> list[int]:
        return self._stages[self._tally_stage].part_bounds[:-1]

    def get_kind(self, task: Task) -> TaskKind:
        return self._stages[task.stage].kind

    def find_source(self, task: Task) -> Task:
        """Return the task whose executors run `task`: its first input, or else `task` itself."""
        return self.list_inputs(task)[0].task if self.get_kind(task) in _COLOCATED_KINDS else task

    def find_store_task(self, edge: Edge) -> Task | None:
        """Return the STORE task that needs `edge` from another peer."""
        stage = self.root.stage + 1
        task = Task(stage, 0, bisect.bisect(self._stages[stage].part_bounds, edge.start) - 1)
        return task if edge in self.list_inputs(task)[1:] else None

    def is_complete(self, task: Task) -> bool:
        """Return whether the output of `task` covers every cell, and the ledger."""
        return task.stage >= self._tally_stage

    def get_range(self, task: Task) -> tuple[int, int]:
        bounds = self._stages[task.stage].part_bounds
        return bounds[task.part], bounds[task.part + 1]

    def is_valid_edge(self, edge: Edge) -> bool:
        task = edge.task
        if task.stage >= len(self._stages):
            return False
        stage = self._stages[task.stage]
        if task.group >= stage.group_count or task.part >= stage.part_count:
            return False
        if not self._has_cells(task.stage, task.group):
            return False
        start, stop = self.get_range(task)
        if task.stage > self._tally_stage:  # its digest covers the whole range
            return (edge.start, edge.stop) == (start, stop)
        return start <= edge.start < edge.stop <= stop

    def list_inputs(self, task: Task) -> list[Edge]:
        if self.get_kind(task) is TaskKind.COUNT:
            return []
        if self.get_kind(task) in _COLOCATED_KINDS:
            return self.list_tally_edges(*self.get_range(task))
        groups = range(*self._stages[task.stage].group_bounds[task.group : task.group + 2])
        return [
            edge
            for group in groups
            if self._has_cells(task.stage - 1, group)
            for edge in self._list_edges(task.stage - 1, group, *self.get_range(task))
        ]

    def list_consumers(self, task: Task) -> list[tuple[Task, Edge]]:
        """Return the tasks that need output of `task`, each with the edge that it needs.

        STORE tasks are left out: they take their inputs only on demand.
        """
        if task in (self.root, self.fold_root):
            return []
        group = bisect.bisect(self._stages[task.stage + 1].group_bounds, task.group) - 1
        edges = self._list_edges(task.stage + 1, group, *self.get_range(task))
        return [(edge.task, edge._replace(task=task)) for edge in edges]

    def list_read_edges(self, start: int, stop: int) -> list[Edge]:
        """Return what a reader of the given probes needs to recompute the root's digest.

        That is the complete tally of each part with one of them, and the digest of each largest
        subtree without one. The edges ascend by probe.
        """

        def expand_task(task: Task) -> Iterator[Edge]:
            for edge in self.list_inputs(task):
                if edge.task.stage > self._tally_stage and edge.start < stop and start < edge.stop:
                    yield from expand_task(edge.task)
                else:
                    yield edge

        return list(expand_task(self.root))

    def list_tally_edges(self, start: int, stop: int) -> list[Edge]:
        """Return the complete tally of exactly the given probes. The edges ascend by probe."""
        return self._list_edges(self._tally_stage, 0, start, stop)

    def list_cells(self, task: Task) -> range:
        """Return the indices of the cells whose votes the output of `task` counts."""
        if self.get_kind(task) not in CELL_KINDS:
            return range(len(self._layout.cells))
        start, stop = task.group, task.group + 1
        for item in self._stages[task.stage : 0 : -1]:
            start, stop = item.group_bounds[start], item.group_bounds[stop]
        return range(start, stop)

    def _has_cells(self, stage: int, group: int) -> bool:
        """Return whether the tasks of that group have anything to count."""
        if self._cells is None or self._stages[stage].kind not in CELL_KINDS:
            return True
        cells = self.list_cells(Task(stage, group, 0))
        return bool(self._cells & PeerSet.from_range(cells.start, cells.stop))

    def _list_edges(self, stage: int, group: int, start: int, stop: int) -> list[Edge]:
        bounds = self._stages[stage].part_bounds
        return [
            Edge(Task(stage, group, part), max(start, bounds[part]), min(stop, bounds[part + 1]))
            for part in range(bisect.bisect(bounds, start) - 1, bisect.bisect_left(bounds, stop))
        ]

    def list_consuming_peers(self, peer: int, height: int) -> list[int]:
        """Return the peers to which `peer` pushes outputs if nothing fails."""
        return [
            next(self.iterate_executors(consumer, height))
            for task in self.list_own_tasks(peer)
            for consumer, _ in self.list_consumers(task)
        ]

    def list_own_tasks(self, peer: int) -> list[Task]:
        """Return the tasks, other than the root, whose first executor is `peer`."""
        tasks, cell = [], self._layout.get_cell(peer)
        if cell is not None and peer in cell.holders[: cell.slice_count]:
            tasks.append(Task(0, cell.index, cell.holders.index(peer)))
        for index, stage in enumerate(self._stages[: self.root.stage]):
            if stage.kind is TaskKind.LABEL:
                tasks += [task._replace(stage=index) for task in tasks if task.stage == index - 1]
            elif stage.kind is TaskKind.SUM and self._layout.has_standby_sums:
                parts = list_sum_parts(self._settings, self._layout, peer, 0)
                tasks += [Task(index, 0, part) for part in parts]
            elif stage.kind is not TaskKind.COUNT:
                start = stage.first_worker
                stop = start + stage.group_count * stage.part_count
                for offset in self._layout.list_worker_offsets(peer, start, stop):
                    tasks.append(Task(index, *divmod(offset - start, stage.part_count)))
        return tasks

    def list_standby_sums(self, peer: int) -> list[Task]:
        """Return the SUM tasks for which `peer` keeps a second running sum."""
        if not (self._has_sum and self._layout.has_standby_sums):
            return []
        parts = list_sum_parts(self._settings, self._layout, peer, 1)
        return [Task(self._tally_stage, 0, part) for part in parts]

    def iterate_executors(self, task: Task, height: int) -> Iterator[int]:
        stage = self._stages[task.stage]
        if task == self.root:
            yield from self._layout.iterate_proposers(height)
        elif stage.kind in _COLOCATED_KINDS:
            yield from self.iterate_executors(self.find_source(task), height)
        elif stage.kind is TaskKind.COUNT:  # it reads votes, which stay with their holders
            yield from self._layout.cells[task.group].iterate_fragment_holders(task.part)
        elif stage.kind is TaskKind.SUM:
            yield from iterate_sum_executors(self._layout, task.part)
        else:
            ordinal = task.group * stage.part_count + task.part
            yield from self._layout.iterate_workers(stage.first_worker + ordinal)


@lru_cache(maxsize=2)
def build_task_graph(settings: Settings, layout: Layout, has_sum: bool = False) -> TaskGraph:
    return TaskGraph(settings, layout, has_sum)
