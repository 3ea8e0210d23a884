"""Repeats the SUM tasks of a slow server, from this peer's standby sums.

A slow executor is not suspected, so no consumer turns to its standby. The standby therefore starts
by itself once the tally has taken twice as long as its own SUM tasks. The first labels are used.
"""

import math

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.task_graph import Task, TaskKind
from tallynet.protocol.services.tallying.ledger_sums import LedgerSums
from tallynet.protocol.services.tallying.task_runner import TaskRunner


class SumStandby:
    def __init__(self, environment: Environment, sums: LedgerSums) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._sums = sums
        self._height = 0  # of the next four fields
        self._own_tasks: list[Task] = []
        self._standby_tasks: list[Task] = []  # those that have not begun
        self._close_time = self._start_time = math.inf

    def check_timeouts(self, epoch: Epoch, runner: TaskRunner) -> None:
        """`epoch` and `runner` are of the current height. Call it once the cell has closed."""
        if self._height != epoch.height:
            graph, self._height = epoch.graph, epoch.height
            self._close_time, self._start_time = self._clock.now, math.inf
            self._standby_tasks = graph.list_standby_sums(self._index)
            tasks = graph.list_own_tasks(self._index) if self._standby_tasks else []
            self._own_tasks = [task for task in tasks if graph.get_kind(task) is TaskKind.LABEL]
        if not self._own_tasks or not all(map(runner.get_output, self._own_tasks)):
            return
        # The repeated tasks need the counts again, which delays a holder that is only a bit slower.
        delay = max(self._clock.now - self._close_time, self._timing.pull_delay_seconds)
        self._start_time = min(self._start_time, self._clock.now + delay)
        if self._clock.check_deadline(self._start_time):
            for task in list(filter(self._sums.is_up_to_date, self._standby_tasks)):
                self._standby_tasks.remove(task)
                runner.demand_task(task, NO_PEERS, is_substitute_allowed=True)
