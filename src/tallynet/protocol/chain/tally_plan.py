"""Which tasks exist for a height, and who runs them. Requesters and receivers both follow this.

The current height has the tasks of its `Final`, and a final height also those of its fold. Any
other height of the open attempt has a fold of the ledger that follows it. Each batch of a round's
ledger has the COUNT and MERGE tasks of its height's layout, whose outputs only SUM executors may
request. Votes that the ledger does not list have no tasks: two attempts can differ by one vote.
"""

import bisect
from collections.abc import Iterator

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.custody import Custody
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.placement.task_graph import (
    CELL_KINDS,
    FOLD_KINDS,
    Edge,
    Task,
    TaskGraph,
    TaskKind,
    iterate_sum_executors,
    list_sum_bounds,
)
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.ledger import Ledger, apply_decision, count_batches


class TallyPlan:
    """It is valid until the current height ends, if that is its height."""

    def __init__(
        self, history: History, epoch: Epoch, batch: Batch | None, folded: Ledger | None = None
    ) -> None:
        """`folded` is the ledger of an open round that follows the decided `epoch`."""
        self._history = history
        self._custody = Custody(history, epoch)
        self._is_open_fold = folded is not None
        self.epoch = epoch
        self.batch = batch
        self.is_current = epoch.height == history.height
        self.is_final = batch is None and folded is None and not self.is_current
        self.ledger = folded  # whose tally the SUM tasks add
        if batch is not None:
            self.graph = TaskGraph(epoch.settings, epoch.layout, cells=batch.nonempty_cells)
        elif folded is not None:
            self.graph = TaskGraph(epoch.settings, epoch.layout, has_sum=True, cells=NO_PEERS)
        else:
            self.graph, self.ledger = epoch.graph, epoch.ledger

    @property
    def batch_checksum(self) -> int | None:
        return None if self.batch is None else self.batch.checksum

    @property
    def max_voter_count(self) -> int:
        """A listed voter may no longer be registered."""
        return len(self.epoch.registry.members) + (len(self.ledger.voters) if self.ledger else 0)

    @property
    def needs_fold(self) -> bool:
        """Whether the height is decided, and some of the votes are not in a recorded sum."""
        history, round_number = self._history, self.epoch.round_number
        is_retained = not self.is_current and round_number >= history.first_retained_round
        return is_retained and bool(history.get_ledger(round_number).batches)

    def is_valid_edge(self, edge: Edge) -> bool:
        """Return whether `edge` exists, and may pass between two peers."""
        if not self.graph.is_valid_edge(edge):
            return False
        kind = self.graph.get_kind(edge.task)
        if self.batch is not None:
            return kind in CELL_KINDS
        return self.needs_fold if kind in FOLD_KINDS else not self._is_open_fold

    def get_owner(self, task: Task) -> int:
        """Return the peer that runs `task` if nothing fails."""
        return next(self.iterate_executors(task))

    def iterate_executors(self, task: Task) -> Iterator[int]:
        """Once the height is decided, current peers succeed those that are gone."""
        epoch, graph, layout = self.epoch, self.graph, self._history.epoch.layout
        if self.is_final:  # the substitute of a peer that has missed the decision has the output
            reachable, absent = self._history.get_decision(epoch.height).reachable, []
            for peer in graph.iterate_executors(task, epoch.height):
                if peer in reachable:
                    yield peer
                else:
                    absent.append(peer)
            yield from absent
        elif not self._is_open_fold:  # otherwise the current SUM executors have its inputs
            yield from graph.iterate_executors(task, epoch.height)
        task = graph.find_source(task)
        if graph.get_kind(task) is TaskKind.COUNT:
            yield from self._custody.iterate_successors(epoch.layout.cells[task.group], task.part)
        elif not self.is_current and graph.get_kind(task) is TaskKind.SUM:
            yield from iterate_sum_executors(layout, task.part)
        elif not self.is_current:
            yield from layout.iterate_workers(mix_integers(*task))

    def is_consumer(self, peer: int, edge: Edge) -> bool:
        """Return whether `peer` may run a task that needs `edge`. Any server may demand a fold."""
        if self.graph.get_kind(edge.task) in FOLD_KINDS:
            return self._history.epoch.is_server(peer)
        if self.batch is not None and self.graph.is_complete(edge.task):
            return self._is_sum_executor(peer, edge)
        if self.needs_fold and (task := self.graph.find_store_task(edge)) is not None:
            return peer in self.iterate_executors(task)
        return any(
            consumed == edge and peer in self.iterate_executors(consumer)
            for consumer, consumed in self.graph.list_consumers(edge.task)
        )

    def is_needed_by_fold(self, edge: Edge) -> bool:
        """Return whether `edge` has blob hashes, or a tally that an unfinished fold moves."""
        if self.graph.get_kind(edge.task) in FOLD_KINDS:
            return True
        is_moved = not self.graph.is_complete(edge.task) or self.graph.find_store_task(edge)
        return bool(is_moved) and self.needs_fold

    def _is_sum_executor(self, peer: int, edge: Edge) -> bool:
        history, bounds = self._history, list_sum_bounds(self.epoch.settings)
        part = bisect.bisect(bounds, edge.start) - 1
        if edge.stop > bounds[part + 1]:
            return False
        if peer in iterate_sum_executors(history.epoch.layout, part):
            return True
        last_epoch = history.load_epoch(history.get_last_height(self.epoch.round_number))
        return peer in iterate_sum_executors(last_epoch.layout, part)


def find_tally_plan(history: History, epoch: Epoch, batch_checksum: int | None) -> TallyPlan | None:
    """Return the plan of the batch that has `batch_checksum`, or else that of the height."""
    if epoch.height == history.get_last_height(epoch.round_number):
        return TallyPlan(history, epoch, None) if batch_checksum is None else None
    newest = history.get_ledger(epoch.round_number)
    if batch_checksum is not None:
        batches = (batch for batch in newest.batches if batch.height == epoch.height)
        batch = next((batch for batch in batches if batch.checksum == batch_checksum), None)
        return None if batch is None else TallyPlan(history, epoch, batch)
    if newest.is_final or epoch.height + 1 < history.epoch.attempt_height:
        return None
    folded = apply_decision(epoch.ledger, history.get_decision(epoch.height))
    is_unrecorded = count_batches(folded) > newest.summed_batch_count
    return TallyPlan(history, epoch, None, folded) if is_unrecorded else None
