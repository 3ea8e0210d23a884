"""Runs the COUNT tasks, whose inputs are a cell's closed set and one slice of each of its votes."""

from collections.abc import Callable
from functools import partial

from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.delegation import is_replicated
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions, compute_closed_set_checksum
from tallynet.protocol.services.tallying.height_counts import HeightCounts
from tallynet.protocol.services.tallying.rebuild_window import RebuildWindow
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.slice_counter import (
    SliceCounter,
    estimate_counting_nanoseconds,
)
from tallynet.protocol.services.tallying.task_jobs import Job
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.protocol.services.tallying.task_requests import InputRequester
from tallynet.protocol.services.tallying.vote_store import VoteStore

# A holder measures its rate for this long. It lets the next executor count too if its backlog would
# take that much longer than that one needs: nothing, or this multiple of counting all slices.
MAX_BACKLOG_SECONDS, REBUILD_COST_FACTOR = 1.0, 2


class CountTasks:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        plan: TallyPlan,
        store: VoteStore,
        counts: HeightCounts,
        reconstruction: FragmentReconstruction,
        requester: InputRequester,
        window: RebuildWindow,
        on_output: Callable[[Job, Output], None],
    ) -> None:
        self._clock = environment.clock
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._cells = store.epoch.layout.cells
        self._batch = plan.batch if plan.batch is not None and plan.batch.is_recovered else None
        self._store = store
        self._counts = counts
        self._reconstruction = reconstruction
        self._requester = requester
        self._window = window
        self._on_output = on_output
        self.counters: dict[Job, SliceCounter] = {}  # of the unfinished jobs
        self._first_backlogs: dict[int, tuple[float, int]] = {}  # by cell index: a time, the slices
        self._accepted_sets: dict[int, Admissions] = {}  # by cell index: the first closed log

    @property
    def has_dropped_entry(self) -> bool:
        """Whether the jobs count a closing entry that a later ballot has replaced."""
        return any(
            self._store.get_closed_set(cell_index) not in (None, admissions)
            for cell_index, admissions in self._accepted_sets.items()
        )

    def close(self) -> None:
        """The counters belong to the height, and can finish after their jobs have ended."""
        for counter in self.counters.values():
            counter.remove_listener()
        self.counters.clear()

    def add_job(self, job: Job) -> None:
        self.counters[job] = self._get_counter(job)
        self._count_closed_set(job)

    def add_accepted_set(self, cell_index: int, admissions: Admissions) -> None:
        """Count the votes of a closed log without waiting for its commit."""
        if cell_index not in self._accepted_sets and self._store.get_closed_set(cell_index) is None:
            self._accepted_sets[cell_index] = admissions
            self.handle_closed_set()

    def count_backlogs(self) -> None:
        for counter in list(self.counters.values()):
            counter.count_backlog()

    def handle_closed_set(self) -> None:
        for job in list(self.counters):
            self._count_closed_set(job)

    def request_votes(self, job: Job) -> None:
        """Fetch the closed set and the slices that the unfinished `job` lacks."""
        assert job.task is not None
        cell, counter = self._cells[job.task.group], self.counters[job]
        # No vote is reported as lost unless it is committed.
        if self._batch is None and self._store.fetch_closed_set(cell) is None:
            self._requester.refuse_if_inconclusive(job, self._store.get_silent_sources(cell))
            return
        for voter, vote_id in self._window.select_votes(cell, job.task.part, counter.missing_votes):
            silent_sources = self._reconstruction.request_fragment(
                voter, vote_id, job.task.part, job.unreachable
            )
            self._requester.refuse_if_inconclusive(job, silent_sources)
        if self._is_overdue(job):
            self._requester.send_refusals(job)

    def _is_overdue(self, job: Job) -> bool:
        """Only the slice's own holder refuses, so some executor always counts. It continues too."""
        assert job.task is not None
        cell, counter = self._cells[job.task.group], self.counters[job]
        is_holder = cell.has_phones and cell.holders[job.task.part] == self._index
        if not (is_holder and job.is_substitute_allowed and counter.backlog_count):
            return False
        now, count = self._clock.now, counter.backlog_count
        start_time, start_count = self._first_backlogs.setdefault(cell.index, (now, count))
        if count > start_count:  # lost slices have arrived
            start_time, start_count = self._first_backlogs[cell.index] = (now, count)
        if not self._clock.check_deadline(start_time + MAX_BACKLOG_SECONDS):
            return False
        seconds = MAX_BACKLOG_SECONDS + self._estimate_substitute_seconds(cell, counter)
        return count * (now - start_time) > (start_count - count) * seconds

    def _estimate_substitute_seconds(self, cell: Cell, counter: SliceCounter) -> float:
        if is_replicated(byte_count := self._store.estimate_fragment_bytes(), cell.slice_count):
            return 0.0
        probe_count = self._store.epoch.settings.probe_count // cell.slice_count
        nanoseconds = estimate_counting_nanoseconds(byte_count, probe_count)
        return REBUILD_COST_FACTOR * len(counter.closed_set or ()) * nanoseconds / 1e9

    def _get_counter(self, job: Job) -> SliceCounter:
        assert job.task is not None
        checksum = None if self._batch is None else self._batch.checksum
        return self._counts.get_counter(self._cells[job.task.group], job.task.part, checksum)

    def _count_closed_set(self, job: Job) -> None:
        """Start `job`, if its closed set is here."""
        assert job.task is not None
        if job.is_started or (closed_set := self._get_closed_set(job.task.group)) is None:
            return
        job.is_started = True
        # A vote is admitted before its last fragments arrive, so those get some time.
        delay = self._timing.pull_delay_seconds
        if self._store.allows_hedges:
            delay = self._detector.hedge_timeout_seconds
        job.demand_start = min(job.demand_start, self._clock.now + delay)
        job.demand_expiry = self._clock.now + self._timing.demand_lease_seconds
        self._clock.schedule_check(job.demand_start)
        if self.counters[job].closed_set not in (None, closed_set):
            self._counts.discard_counter(self.counters[job])
            self.counters[job] = self._get_counter(job)
        self.counters[job].count_closed_set(closed_set, partial(self._handle_count, job))

    def _get_closed_set(self, cell_index: int) -> Admissions | None:
        if self._batch is None:
            closed_set = self._store.get_closed_set(cell_index)
            return self._accepted_sets.get(cell_index) if closed_set is None else closed_set
        voters, vote_ids = self._cells[cell_index].voters, self._batch.vote_ids
        return {voter: vote_id for voter, vote_id in vote_ids.items() if voter in voters}

    def _handle_count(self, job: Job) -> None:
        counter = self.counters[job]
        if counter.tally is None:  # a slice is corrupt, and is restored like a lost one
            job.demand_start = min(job.demand_start, self._clock.now)
            self._clock.schedule_check(self._clock.now)
            return
        del self.counters[job]
        assert counter.closed_set is not None
        checksum = compute_closed_set_checksum(counter.closed_set)
        self._on_output(job, Output(counter.tally.voter_count, checksum, counter.tally))
