"""This peer's running sums of a round's batches, one for each part of the SUM stage that it runs.

They belong to an attempt and not to a height. The first executor of a part adds each batch as soon
as a decision lists it, so the `Final` waits only for the votes of its own height. In a large fleet
of phones, so does the second executor. Any other peer computes the same sum on demand: from the
stored sum, and then one batch at a time.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import InputLost
from tallynet.protocol.placement.task_graph import Task, TaskKind
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.ledger import Ledger, count_batches
from tallynet.protocol.services.tallying.stored_sums import PendingTally, StoredSums
from tallynet.protocol.services.tallying.work_queue import WorkGroup, WorkGroupFactory
from tallynet.tally.accumulator import sum_tallies
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import Steps

# A new standby waits for the next fold if the stored sum lacks more, whose counts are gone by then.
MAX_STANDBY_BATCH_COUNT = 2

# It takes the first probe, the stop probe, and the peers that the proposer finds unreachable.
BatchSource = Callable[[Batch, int, int, PeerSet], PagedTally | PendingTally]


class _Key(NamedTuple):
    round_number: int
    attempt: int
    start: int
    stop: int


@dataclass
class _RangeSum:
    work: WorkGroup
    # Both are keyed by a number of batches, counted from the first of the round.
    totals: dict[int, PagedTally] = field(default_factory=dict)
    demand_expiries: dict[int, float] = field(default_factory=dict)

    def find_base(self, batch_count: int) -> int:
        """Return the key of the total from which that of `batch_count` follows, or 0."""
        return max((count for count in self.totals if count <= batch_count), default=0)

    def discard_unneeded_totals(self) -> None:
        needed = set(map(self.find_base, self.demand_expiries))
        self.totals = {count: total for count, total in self.totals.items() if count in needed}


class LedgerSums:
    def __init__(
        self,
        environment: Environment,
        history: History,
        create_work_group: WorkGroupFactory,
        demand_batch: BatchSource,
        stored_sums: StoredSums,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._history = history
        self._create_work_group = create_work_group
        self._demand_batch = demand_batch
        self._stored_sums = stored_sums
        self._sums: dict[_Key, _RangeSum] = {}
        self._height = 0  # of the next four fields
        self._own_keys: set[_Key] = set()  # the parts whose sums this peer keeps up to date
        self._unfinished_keys: list[_Key] = []  # those of them that lack a batch
        self._standby_keys: list[_Key] = []  # those of which it is the second executor
        self._deferred_keys: set[_Key] = set()  # see `is_left_to_standby`
        self._cleanup_time = self._report_time = -math.inf
        # A server that keeps losing its disk would fetch its inputs again after each start.
        delay = self._timing.job_timeout_seconds if history.height == BOOTSTRAP_HEIGHT else 0
        self._start_time = self._clock.now + delay

    def demand_tally(
        self, ledger: Ledger, start: int, stop: int, unreachable: PeerSet
    ) -> PagedTally | PendingTally:
        """Return those rows of the tally of `ledger`. Repeat the call in each check until then."""
        key = _Key(ledger.round_number, ledger.attempt, start, stop)
        if (state := self._sums.get(key)) is None:
            state = self._sums[key] = _RangeSum(self._create_work_group(ledger.round_number))
        target = count_batches(ledger)
        state.demand_expiries[target] = self._clock.now + self._timing.demand_lease_seconds
        newest = self._history.get_ledger(ledger.round_number)
        while (base := state.find_base(target)) < target:
            is_superseded = newest.attempt != ledger.attempt or target < newest.summed_batch_count
            if state.work.pending or is_superseded:
                return PendingTally()
            if newest.sum is not None and base < newest.summed_batch_count:
                tally = self._stored_sums.demand_rows(newest.sum, start, stop)
                batch_count, addends = newest.summed_batch_count, []
                if isinstance(tally, PendingTally) and not newest.is_final:
                    self._report_loss(tally.silent_sources)
            else:
                batch = newest.batches[base - newest.summed_batch_count]
                tally = self._demand_batch(batch, start, stop, unreachable)
                batch_count, addends = base + 1, [state.totals[base]] if base else []
            if isinstance(tally, PendingTally):
                return tally
            state.work.submit_steps(self._store_total(state, batch_count, [*addends, tally]))
        return state.totals[target]

    def is_up_to_date(self, task: Task) -> bool:
        """Return whether the current height's SUM `task` would need no earlier batch here."""
        state = self._sums.get(self._build_key(task))
        return state is not None and count_batches(self._history.epoch.ledger) in state.totals

    def is_left_to_standby(self, start: int, stop: int) -> bool:
        """Return whether this peer has returned as the first executor of that part, without it.

        Its return makes a fold urgent, which the standby can run without any recount.
        """
        self._update_own_keys()
        epoch = self._history.epoch
        return _Key(epoch.round_number, epoch.attempt, start, stop) in self._deferred_keys

    def list_awaited_heights(self) -> list[int]:
        """Return those of the open round's batches that an own part lacks, the oldest first."""
        ledger = self._history.epoch.ledger
        target, sums = count_batches(ledger), self._sums
        bases = (sums[key].find_base(target) for key in self._unfinished_keys if key in sums)
        first_index = max(0, min(bases, default=target) - ledger.summed_batch_count)
        return [batch.height for batch in ledger.batches[first_index:]]

    def check_timeouts(self) -> None:
        self._update_own_keys()
        ledger = self._history.epoch.ledger
        if self._clock.now >= self._start_time:
            # The `Final` waits for the other sums, so those of a standby get only the spare time.
            due_keys = [key for key in self._unfinished_keys if key not in self._standby_keys]
            for key in due_keys or list(self._unfinished_keys):
                if isinstance(self.demand_tally(ledger, key.start, key.stop, NO_PEERS), PagedTally):
                    self._unfinished_keys.remove(key)
        if self._unfinished_keys:
            self._clock.schedule_tick()
        if self._sums and self._clock.now >= self._cleanup_time:
            self._cleanup_time = self._clock.now + self._timing.retry_delay_seconds
            self._discard_expired_sums(count_batches(ledger))

    def _report_loss(self, silent_sources: PeerSet | None) -> None:
        """Tell the proposer if the search for a blob of the open round's sum has failed."""
        epoch, now = self._history.epoch, self._clock.now
        cell = epoch.layout.get_cell(self._index)
        if silent_sources is not None and cell is not None and now >= self._report_time:
            self._report_time = now + self._timing.retry_delay_seconds
            report = InputLost(epoch.height, 0, cell.index, None, silent_sources, is_sum=True)
            self._outbox.send_message(self._index, report)

    def _update_own_keys(self) -> None:
        history, epoch = self._history, self._history.epoch
        if self._height == epoch.height:
            return
        tasks = epoch.graph.list_own_tasks(self._index) if epoch.ledger.voters else []
        keys = [self._build_key(t) for t in tasks if epoch.graph.get_kind(t) is TaskKind.SUM]
        is_near = len(epoch.ledger.batches) <= MAX_STANDBY_BATCH_COUNT
        is_near |= history.get_sum_height(epoch.round_number) == epoch.height - 1
        self._height, self._deferred_keys = epoch.height, set()
        if not is_near and epoch.layout.has_standby_sums:
            heights = range(epoch.ledger.batches[0].height, epoch.height)
            if self._clock.now < self._start_time or any(map(history.is_renewal, heights)):
                self._deferred_keys = set(keys) - self._sums.keys()
        standby_keys = map(self._build_key, epoch.graph.list_standby_sums(self._index))
        self._standby_keys = [key for key in standby_keys if is_near or key in self._sums]
        keys += self._standby_keys
        self._unfinished_keys = [key for key in keys if key not in self._deferred_keys]
        self._own_keys = set(self._unfinished_keys)

    def _build_key(self, task: Task) -> _Key:
        epoch = self._history.epoch
        return _Key(epoch.round_number, epoch.attempt, *epoch.graph.get_range(task))

    def _store_total(
        self, state: _RangeSum, batch_count: int, addends: list[PagedTally]
    ) -> Steps[None]:
        state.totals[batch_count] = yield from sum_tallies(addends)
        state.discard_unneeded_totals()
        self._clock.schedule_check(self._clock.now)

    def _discard_expired_sums(self, current_batch_count: int) -> None:
        now = self._clock.now
        for key, state in list(self._sums.items()):
            if key in self._own_keys:
                state.demand_expiries[current_batch_count] = now + self._timing.demand_lease_seconds
            state.demand_expiries = {c: t for c, t in state.demand_expiries.items() if t > now}
            state.discard_unneeded_totals()
            if not state.demand_expiries:
                self._sums.pop(key).work.cancel_steps()
