"""Which tasks exist for a height, and who runs them. Requesters and receivers both follow this.

The current height and a final one have the tasks of their `Final`. Each batch of a round's ledger
has the COUNT and MERGE tasks of its height's layout, whose outputs only SUM executors may request.
Votes that the ledger does not list have no tasks: two attempts can differ by one vote.
"""

import bisect
from collections.abc import Iterator

from tallynet.protocol.chain.custody import Custody
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.placement.task_graph import (
    Edge,
    Task,
    TaskGraph,
    TaskKind,
    iterate_sum_executors,
    list_sum_bounds,
)
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.ledger import Ledger


class TallyPlan:
    """It is valid until the current height ends, if that is its height."""

    def __init__(self, history: History, epoch: Epoch, batch: Batch | None = None) -> None:
        self._history = history
        self._custody = Custody(history, epoch)
        self.epoch = epoch
        self.batch = batch
        self.is_current = epoch.height == history.height
        self.is_final = batch is None and not self.is_current
        self.ledger: Ledger | None = None  # whose tally the SUM tasks add
        if batch is None:
            self.graph, self.ledger = epoch.graph, epoch.ledger
        else:
            self.graph = TaskGraph(epoch.settings, epoch.layout, cells=batch.nonempty_cells)

    @property
    def batch_checksum(self) -> int | None:
        return None if self.batch is None else self.batch.checksum

    @property
    def max_voter_count(self) -> int:
        """A listed voter may no longer be registered."""
        return len(self.epoch.registry.members) + (len(self.ledger.voters) if self.ledger else 0)

    def is_valid_edge(self, edge: Edge) -> bool:
        graph = self.graph
        return graph.is_valid_edge(edge) and (
            self.batch is None or graph.get_kind(edge.task) in (TaskKind.COUNT, TaskKind.MERGE)
        )

    def iterate_executors(self, task: Task) -> Iterator[int]:
        """Once the height is decided, current peers succeed those that are gone."""
        epoch, graph, layout = self.epoch, self.graph, self._history.epoch.layout
        yield from graph.iterate_executors(task, epoch.height)
        if graph.get_kind(task) is TaskKind.LABEL:
            task = task._replace(stage=task.stage - 1)
        if graph.get_kind(task) is TaskKind.COUNT:
            yield from self._custody.iterate_successors(epoch.layout.cells[task.group], task.part)
        elif not self.is_current and graph.get_kind(task) is TaskKind.SUM:
            yield from iterate_sum_executors(layout, task.part)
        elif not self.is_current:
            yield from layout.iterate_workers(mix_integers(*task))

    def is_consumer(self, peer: int, edge: Edge) -> bool:
        """Return whether `peer` may run a task that needs `edge`."""
        if self.batch is not None and self.graph.is_complete(edge.task):
            return self._is_sum_executor(peer, edge)
        return any(
            consumed == edge and peer in self.iterate_executors(consumer)
            for consumer, consumed in self.graph.list_consumers(edge.task)
        )

    def _is_sum_executor(self, peer: int, edge: Edge) -> bool:
        history, bounds = self._history, list_sum_bounds(self.epoch.settings.probe_count)
        part = bisect.bisect(bounds, edge.start) - 1
        if edge.stop > bounds[part + 1]:
            return False
        if peer in iterate_sum_executors(history.epoch.layout, part):
            return True
        last_epoch = history.load_epoch(history.get_last_height(self.epoch.round_number))
        return peer in iterate_sum_executors(last_epoch.layout, part)


def find_tally_plan(history: History, epoch: Epoch, batch_checksum: int | None) -> TallyPlan | None:
    """Return the plan of the batch that has `batch_checksum`, or else that of the `Final`."""
    is_last_height = epoch.height == history.get_last_height(epoch.round_number)
    if batch_checksum is None:
        return TallyPlan(history, epoch) if is_last_height else None
    for batch in () if is_last_height else history.get_ledger(epoch.round_number).batches:
        if batch.height == epoch.height and batch.checksum == batch_checksum:
            return TallyPlan(history, epoch, batch)
    return None
