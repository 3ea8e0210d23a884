"""Runs this peer's share of the task graph.

Without faults, each output is pushed to the tasks that need it. If the labels are late, the
proposer *demands* the root task. A demanded task requests each missing input from the first
reachable executor of that input, for which the request is a demand in turn. So only what is
missing is recomputed. A client's read of an old tally is a demand too.

An executor that cannot reach the sources of an input, although others may, *refuses* the task, and
its consumer turns to the next executor. A proven loss is passed up to the reader instead, while the
tasks go on.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.refusals import Refusals
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.messages.tallying import TaskRefusal, TaskRequest, TaskResult
from tallynet.protocol.placement.task_graph import FOLD_KINDS, Edge, Task, TaskKind
from tallynet.protocol.records.cell_log import (
    Admissions,
    combine_checksums,
    compute_closed_set_checksum,
)
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.tallying.count_stream import CountStream, Increment, StreamBuffer
from tallynet.protocol.services.tallying.height_counts import HeightCounts
from tallynet.protocol.services.tallying.ledger_sums import LedgerSource
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.slice_counter import SliceCounter
from tallynet.protocol.services.tallying.stored_sums import BlobStore, PendingTally
from tallynet.protocol.services.tallying.tally_pages import PageBuffer, select_page
from tallynet.protocol.services.tallying.task_output import (
    Output,
    add_ledger_tally,
    assemble_read,
    combine_inputs,
    decode_output,
    encode_blobs,
    encode_output,
    join_tallies,
)
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.codec import VectorCodec
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import CODEC_NANOSECONDS, Steps

# With more consumers for each count, as above 9 cells, the pings that probe them in advance delay
# every round. A lost one is then found by the requests. See journal/decisions/scale-real.md.
MAX_PROBED_CONSUMER_COUNT = 3
MAX_READ_COPIES = 2  # of a tally, in the jobs of overlapping reads


class _Subscription(NamedTuple):
    job_id: int = 0
    row_offset: int = 0
    lacks_base: bool = False


@dataclass(eq=False)
class _Job:
    task: Task | None  # None for a read: of a client, or of a batch for a SUM task
    inputs: dict[Edge, Output | None]
    retries: Retries
    job_id: int
    output: Output | None = None
    is_returned: bool = False  # whether `read_rows` has returned `output` to a client
    demand_start: float = math.inf
    demand_expiry: float = -math.inf
    unreachable: PeerSet = NO_PEERS
    is_substitute_allowed: bool = True
    permission: TallyPermission | None = None
    executors: dict[tuple[Edge, int], int] = field(default_factory=dict)  # as last selected
    refusals: dict[Edge, Refusals] = field(default_factory=dict)
    loss_expiries: dict[Edge, float] = field(default_factory=dict)  # of the reports of a loss
    subscribers: dict[tuple[int, Edge], _Subscription] = field(default_factory=dict)
    transfers: set[tuple[int, Edge]] = field(default_factory=set)  # whose last page is unsent
    is_started: bool = False  # whether it has all inputs or, for a COUNT task, the closed set
    ledger_tally: PagedTally | None = None  # the further input of a SUM task
    unstored_output: Output | None = None  # of a STORE task, until `unstored_blobs` is empty
    blobs: list[bytes] = field(default_factory=list)
    unstored_blobs: list[bytes] = field(default_factory=list)
    silent_sources: PeerSet | None = None  # in the last check, of an input without an executor


class TaskRunner:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        plan: TallyPlan,
        store: VoteStore,
        counts: HeightCounts,
        reconstruction: FragmentReconstruction,
        codec: VectorCodec,
        demand_ledger_tally: LedgerSource,
        blobs: BlobStore,
        is_tally_lost: Callable[[], bool],
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = environment.identity.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._random = random
        self._epoch = store.epoch
        self._plan = plan
        self._graph = plan.graph
        self._counts = counts
        self._work = counts.create_work_group()
        self._demand_ledger_tally = demand_ledger_tally
        self._store = store
        self._reconstruction = reconstruction
        self._codec = codec
        self._blobs = blobs
        self._is_tally_lost = is_tally_lost
        self._jobs: dict[Task | range, _Job] = {}
        self._counters: dict[_Job, SliceCounter] = {}  # of the unfinished COUNT tasks
        self._waiting_jobs: dict[Edge, list[_Job]] = {}
        self._buffers: dict[Edge, PageBuffer] = {}  # of the inputs that have begun to arrive
        self._streams: dict[Task, CountStream] = {}
        self._stream_buffers: dict[Edge, StreamBuffer] = {}
        self._retries = detector.create_retries()
        self._queued_pages: set[tuple[int, Edge, _Subscription]] = set()  # with their receivers
        self._closing_time = -math.inf
        self._is_current = plan.is_current
        cell = self._epoch.layout.get_cell(self._index)
        if self._is_current and cell and self._index in cell.holders[: cell.slice_count]:
            self._get_job(Task(0, cell.index, cell.holders.index(self._index)))

    @property
    def is_finished(self) -> bool:
        """Whether each task has sent its whole output, and each read has been returned."""
        return not self._work.pending and all(
            job.is_returned if job.task is None else job.output is not None and not job.transfers
            for job in self._jobs.values()
        )

    @property
    def has_lost_read(self) -> bool:
        return any(job.task is None and self._has_lost_input(job) for job in self._jobs.values())

    def close(self) -> None:
        self._work.cancel_steps()

    def handle_new_height(self) -> None:
        """A decision can change the keepers, so each blob of a fold must be confirmed again."""
        for key, job in list(self._jobs.items()):
            if self._get_kind(job) is TaskKind.STORE:
                job.output, job.unstored_blobs = None, job.blobs
            elif self._get_kind(job) is TaskKind.MANIFEST:
                job.output, job.subscribers = None, {}
                self._remove_job(key)

    def get_output(self, task: Task) -> Output | None:
        job = self._jobs.get(task)
        return None if job is None else job.output

    def start_counting(self, cell_index: int, slice_index: int) -> None:
        """Count the slice once the cell has closed, and push the output to its consumers."""
        if (task := Task(0, cell_index, slice_index)) not in self._jobs:
            for consumer, _ in self._graph.list_consumers(task):
                if self._graph.get_kind(consumer) is TaskKind.LABEL:
                    ((consumer, _),) = self._graph.list_consumers(consumer)
                self._outbox.open_connection(self._get_owner(consumer))
            self._get_job(task)

    def prepare_counting(self) -> None:
        """Count the slices that are here. Meant for the time in which the cell's log commits."""
        for counter in list(self._counters.values()):
            counter.count_backlog()

    def stream_count(self, cell_index: int, slice_index: int, admissions: Admissions) -> None:
        """Send the count of most of `admissions`, which are in the order of the cell's log.

        Repeat the call on every tick, so that a consumer's substitute gets it too. The last
        increment is small, so a standby that has streamed sends it without waiting for a failure.
        """
        task, graph = Task(0, cell_index, slice_index), self._graph
        consumers = graph.list_consumers(task)
        is_merged = graph.get_kind(consumers[0][0]) is TaskKind.MERGE
        is_cheap = self._store.allows_hedges and len(consumers) <= MAX_PROBED_CONSUMER_COUNT
        if not (is_merged and is_cheap) or self._store.get_closed_set(cell_index) is not None:
            return
        if (stream := self._streams.get(task)) is None:
            stream = self._streams[task] = CountStream(
                self._store.fragment_store, self._codec, slice_index, *graph.get_range(task)
            )
        if stream.add_admissions(admissions):
            self._counters[self._get_job(task)].count_backlog()
        for consumer, edge in consumers if stream.is_started else ():
            if (peer := self._list_recipients(consumer)[0]) != self._index and (
                increment := stream.take_increment(peer, edge, self._detector.get_session(peer))
            ):
                self._send_increment(peer, edge, increment, is_provisional=True)

    def handle_closed_set(self) -> None:
        for job in list(self._counters):
            self._count_closed_set(job)

    def probe_consumers(self, closing_time: float) -> None:
        """Push each output to a substitute too, if its consumer is silent since `closing_time`."""
        if self._store.allows_hedges and self._graph.count_fanout <= MAX_PROBED_CONSUMER_COUNT:
            self._closing_time = closing_time
            for job in list(self._jobs.values()):
                self._push_output(job)

    def demand_task(self, task: Task, unreachable: PeerSet, is_substitute_allowed: bool) -> None:
        job = self._get_job(task)
        job.is_substitute_allowed = is_substitute_allowed
        self._demand_job(job, unreachable)

    def read_rows(
        self, start: int, stop: int, tally_digest: bytes, permission: TallyPermission | None
    ) -> PagedTally | None:
        """Return rows of the tally that has `tally_digest`, or demand them and return None."""
        job = self._get_read_job(start, stop)
        job.permission = permission
        self._demand_job(job, NO_PEERS)
        if job.output is not None and job.output.digest != tally_digest:
            self._outbox.count_mark(Mark.TALLY_DIGEST_MISMATCH)
            job.output = None
        tally = None if job.output is None else job.output.tally
        job.is_returned = tally is not None
        return None if tally is None else tally.select_rows(start, stop)

    def demand_batch_rows(
        self, start: int, stop: int, unreachable: PeerSet
    ) -> PagedTally | PendingTally:
        """Return rows of the tally of the plan's batch, once. Until then, demand them."""
        batch, rows = self._plan.batch, range(start, stop)
        assert batch is not None
        job = self._jobs.get(rows) or self._add_job(rows, self._graph.list_tally_edges(start, stop))
        self._demand_job(job, unreachable)
        if (output := job.output) is None or output.tally is None:
            return PendingTally(job.silent_sources)
        checksum = combine_checksums(batch.closed_set_checksums[i] for i in batch.nonempty_cells)
        if (output.voter_count, output.closed_set_checksum) != (len(batch.voters), checksum):
            self._outbox.count_mark(Mark.TALLY_DIGEST_MISMATCH)
            job.output = None
            return PendingTally()
        self._remove_job(rows)
        return output.tally

    def demand_fold(self, is_substitute_allowed: bool) -> Output | None:
        """Return the digest and the parts of the tally once they are stored, or demand that."""
        self.demand_task(self._graph.fold_root, NO_PEERS, is_substitute_allowed)
        return self.get_output(self._graph.fold_root)

    def handle_request(self, sender: int, request: TaskRequest) -> None:
        edge, row_offset = request.edge, request.row_offset
        if edge.start + row_offset >= edge.stop:
            raise RemoteProtocolError(f"row_offset is {row_offset}; {edge} has no such row")
        job, job_id = self._get_job(edge.task), 0 if self._is_current else request.job_id
        job.subscribers[sender, edge] = _Subscription(job_id, row_offset, request.lacks_base)
        # A fold that waits for its executors must not hold back a read of the same tasks.
        is_read = not self._is_current and self._clock.now < job.demand_expiry
        job.is_substitute_allowed = request.is_substitute_allowed or (
            is_read and job.is_substitute_allowed
        )
        job.permission = request.permission
        self._demand_job(job, request.unreachable)
        self._publish_output(job)

    def handle_result(self, sender: int, result: TaskResult) -> None:
        if result.voter_count > (limit := self._plan.max_voter_count):
            raise RemoteProtocolError(f"voter_count is {result.voter_count}; expected 0 to {limit}")
        if not (jobs := self._find_waiting_jobs(edge := result.edge)):
            return
        is_stale = result.height < self._store.current_height
        if is_stale and self._graph.get_kind(edge.task) in FOLD_KINDS:
            return
        if result.is_provisional or result.base_checksum is not None:
            self._add_increment(jobs[0], sender, result)
            return
        # A whole output replaces any pages.
        buffer = (result.page and self._buffers.get(edge)) or PageBuffer(edge)
        if result.page is not None and result.page[0] != edge.start + buffer.row_count:
            return
        page = decode_output(result, self._graph.get_kind(edge.task), self._codec, self._settings)
        if (output := buffer.add_page(page)) is not None:
            self._add_input(edge, output)
        else:
            self._buffers[edge] = buffer
            self._send_request(jobs[0], edge, sender)

    def handle_refusal(self, sender: int, refusal: TaskRefusal) -> None:
        for job in self._waiting_jobs.get(refusal.edge, []):
            if refusal.is_lost:
                job.loss_expiries[refusal.edge] = (
                    self._clock.now + self._timing.demand_lease_seconds
                )
            elif self._get_kind(job) is TaskKind.STORE:  # it has no other source
                self._send_refusals(job, is_lost=False)
            else:
                job.refusals.setdefault(refusal.edge, Refusals(self._environment)).add_peer(sender)
            self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        now = self._clock.now
        for key, job in list(self._jobs.items()):
            if now < job.demand_expiry:
                self._request_inputs(job)
            elif job.task is None and key in self._jobs:
                self._remove_job(key)

    def _get_job(self, task: Task) -> _Job:
        return self._jobs.get(task) or self._add_job(task, self._graph.list_inputs(task))

    def _get_read_job(self, start: int, stop: int) -> _Job:
        """Reads of the same parts share a job. Above a limit, all further ones share the whole."""
        edges = self._graph.list_read_edges(start, stop)
        parts = [edge for edge in edges if edge.start < stop and start < edge.stop]
        rows = range(parts[0].start, parts[-1].stop) if parts else range(0)
        held_count = sum(len(key) for key in self._jobs if isinstance(key, range))
        if rows not in self._jobs and held_count > MAX_READ_COPIES * self._settings.probe_count:
            rows = range(self._settings.probe_count)
            edges = self._graph.list_read_edges(0, rows.stop)
        return self._jobs.get(rows) or self._add_job(rows, edges)

    def _add_job(self, key: Task | range, inputs: list[Edge]) -> _Job:
        task = key if isinstance(key, Task) else None
        job_id = self._random.getrandbits(16)
        job = self._jobs[key] = _Job(
            task, dict.fromkeys(inputs), self._detector.create_retries(), job_id
        )
        if task in self._counts.tallies and self._plan.is_final:
            job.inputs, job.output = {}, self._counts.tallies[task]
            return job
        for edge in inputs:
            self._waiting_jobs.setdefault(edge, []).append(job)
        if task is not None and self._get_owner(task) != self._index:
            self._outbox.count_mark(Mark.TASK_SUBSTITUTED)
        if task is not None and self._graph.get_kind(task) is TaskKind.COUNT:
            batch, cell = self._plan.batch, self._epoch.layout.cells[task.group]
            checksum = batch.checksum if batch is not None and batch.is_recovered else None
            self._counters[job] = self._counts.get_counter(cell, task.part, checksum)
            self._count_closed_set(job)
        return job

    def _remove_job(self, key: Task | range) -> None:
        job = self._jobs.pop(key)
        for edge, output in job.inputs.items():
            if output is None:
                self._waiting_jobs[edge].remove(job)
                if not self._waiting_jobs[edge]:
                    self._buffers.pop(edge, None)

    def _get_kind(self, job: _Job) -> TaskKind | None:
        return None if job.task is None else self._graph.get_kind(job.task)

    def _get_owner(self, task: Task) -> int:
        return next(self._plan.iterate_executors(task))

    def _demand_job(self, job: _Job, unreachable: PeerSet) -> None:
        job.demand_start = min(job.demand_start, self._clock.now)
        job.demand_expiry = self._clock.now + self._timing.demand_lease_seconds
        job.unreachable = unreachable
        self._detector.adopt_suspicions(unreachable)
        self._request_inputs(job)

    def _request_inputs(self, job: _Job) -> None:
        if job.output is not None or not self._clock.check_deadline(job.demand_start):
            return
        self._clock.schedule_tick()
        job.silent_sources = None
        if (counter := self._counters.get(job)) is not None:
            assert job.task is not None
            if not job.is_substitute_allowed and self._get_owner(job.task) != self._index:
                return
            cell = self._epoch.layout.cells[job.task.group]
            if not job.is_started:
                self._store.fetch_closed_set(cell)
                self._refuse_if_inconclusive(job, self._store.get_silent_sources(cell))
            for voter, vote_id in list(counter.missing_votes):
                silent_sources = self._reconstruction.request_fragment(
                    voter, vote_id, job.task.part, job.unreachable
                )
                self._refuse_if_inconclusive(job, silent_sources)
        elif job.unstored_output is not None:
            self._store_blobs(job)
        else:
            self._start_if_ready(job)
        for edge, output in job.inputs.items():
            if output is None:
                self._request_input(job, edge)
        if self._is_tally_lost() or self._has_lost_input(job):
            self._send_refusals(job, is_lost=True)

    def _has_lost_input(self, job: _Job) -> bool:
        return any(
            self._clock.now < expiry and edge in job.inputs and job.inputs[edge] is None
            for edge, expiry in job.loss_expiries.items()
        )

    def _refuse_if_inconclusive(self, job: _Job, silent_sources: PeerSet | None) -> None:
        """The job goes on until its demand expires, and its consumers still get the output."""
        # A suspicion from before the demand may be stale.
        deadline = job.demand_start + self._timing.ping_timeout_seconds
        if (
            job.is_substitute_allowed
            and self._store.is_search_inconclusive(silent_sources, job.unreachable)
            and self._clock.check_deadline(deadline)
        ):
            self._send_refusals(job, is_lost=False)

    def _send_refusals(self, job: _Job, is_lost: bool) -> None:
        for peer, edge in job.subscribers:
            if job.retries.should_transmit((TaskRefusal, peer, edge, is_lost), peer):
                self._outbox.count_mark(Mark.TASK_REFUSED)
                heights = (self._store.current_height, self._epoch.height)
                refusal = TaskRefusal(*heights, edge, is_lost, self._plan.batch_checksum)
                self._outbox.send_message(peer, refusal)

    def _handle_exhausted_executors(self, job: _Job, edge: Edge, refusers: PeerSet) -> None:
        """A refusal is not passed on: each task above would try all of its executors in turn."""
        executors = PeerSet.from_indices(self._plan.iterate_executors(edge.task))
        is_stored = self._graph.get_kind(edge.task) is TaskKind.STORE
        task = self._graph.find_source(edge.task) if is_stored else edge.task
        if self._graph.get_kind(task) is TaskKind.COUNT and not refusers:
            self._store.report_loss(self._epoch.layout.cells[task.group], executors)
            self._store.request_successors(executors)
        job.silent_sources = executors - refusers
        self._refuse_if_inconclusive(job, job.silent_sources)
        if refusers:
            job.refusals[edge].handle_exhaustion()

    def _request_input(self, job: _Job, edge: Edge) -> None:
        key = (edge, self._store.current_height)  # a decision can change the candidates
        executor: int | None
        if self._get_kind(job) is TaskKind.STORE:  # a complete tally needs a permission to travel
            executor = self._index
        elif job.is_substitute_allowed:
            refusers = job.refusals[edge].peers if edge in job.refusals else NO_PEERS
            candidates = self._plan.iterate_executors(edge.task)
            current = job.executors.get(key)
            executor = self._store.select_source(
                (peer for peer in candidates if peer not in refusers),
                None if current is None or current in refusers else current,
                job.demand_start,
                job.unreachable,
            )
            if executor is None:
                self._handle_exhausted_executors(job, edge, refusers)
                return
            job.executors[key] = executor
        else:
            executor = self._get_owner(edge.task)
            if (substitute := job.executors.pop(key, executor)) != executor:
                self._send_request(job, edge, substitute)  # it stops
        if self._detector.watch_peer(executor):
            self._send_request(job, edge, executor)

    def _send_request(self, job: _Job, edge: Edge, executor: int, lacks_base: bool = False) -> None:
        height, unreachable = self._epoch.height, job.unreachable
        if self._graph.get_kind(edge.task) is TaskKind.COUNT:
            unreachable &= self._epoch.layout.cells[edge.task.group].voters
        row_offset = self._buffers[edge].row_count if edge in self._buffers else 0
        # A changed request is sent at once.
        key = (edge, unreachable, job.is_substitute_allowed, row_offset, lacks_base)
        if job.retries.should_transmit(key, executor):
            request = TaskRequest(
                self._store.current_height,
                height,
                edge,
                unreachable,
                job.job_id,
                job.is_substitute_allowed,
                job.permission,
                row_offset,
                self._plan.batch_checksum,
                lacks_base,
            )
            self._outbox.send_message(executor, request)

    def _count_closed_set(self, job: _Job) -> None:
        """Start a COUNT task, if its closed set is here."""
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
        self._counters[job].count_closed_set(closed_set, partial(self._handle_count, job))

    def _get_closed_set(self, cell_index: int) -> Admissions | None:
        if (batch := self._plan.batch) is None or not batch.is_recovered:
            return self._store.get_closed_set(cell_index)
        voters = self._epoch.layout.cells[cell_index].voters
        return {voter: vote_id for voter, vote_id in batch.vote_ids.items() if voter in voters}

    def _handle_count(self, job: _Job) -> None:
        counter = self._counters[job]
        if counter.tally is None:  # a slice is corrupt, and is restored like a lost one
            job.demand_start = min(job.demand_start, self._clock.now)
            self._clock.schedule_check(self._clock.now)
            return
        del self._counters[job]
        assert counter.closed_set is not None
        checksum = compute_closed_set_checksum(counter.closed_set)
        self._finish_job(job, Output(counter.tally.voter_count, checksum, counter.tally))

    def _find_waiting_jobs(self, edge: Edge) -> list[_Job]:
        if self._is_current:  # a pushed input can arrive before its task has a job
            for consumer, consumed_edge in self._graph.list_consumers(edge.task):
                if consumed_edge == edge:
                    self._get_job(consumer)
        return self._waiting_jobs.get(edge, [])

    def _add_increment(self, job: _Job, sender: int, result: TaskResult) -> None:
        edge = result.edge
        if self._graph.get_kind(edge.task) is not TaskKind.COUNT or result.page is not None:
            raise RemoteProtocolError(f"an increment of {edge} is not one page of a count")
        output = decode_output(result, TaskKind.COUNT, self._codec, self._settings)
        buffer = self._stream_buffers.setdefault(edge, StreamBuffer(edge))
        total = buffer.add_increment(sender, Increment(result.base_checksum, output))
        if result.is_provisional:
            return
        if total is None:
            self._outbox.count_mark(Mark.INCREMENT_MISSED)
            self._send_request(job, edge, sender, lacks_base=True)
        else:
            self._add_input(edge, total)

    def _add_input(self, edge: Edge, output: Output) -> None:
        self._stream_buffers.pop(edge, None)
        self._buffers.pop(edge, None)
        for job in self._waiting_jobs.pop(edge, []):
            job.inputs[edge] = output
            self._start_if_ready(job)

    def _start_if_ready(self, job: _Job) -> None:
        if job.is_started:
            return
        if self._get_kind(job) is TaskKind.SUM and not self._fetch_ledger_tally(job):
            return
        inputs = {edge: item for edge, item in job.inputs.items() if item is not None}
        if len(inputs) == len(job.inputs):
            job.is_started, job.inputs = True, {}
            self._work.submit_steps(self._run_task(job, inputs))

    def _fetch_ledger_tally(self, job: _Job) -> bool:
        """Return whether the SUM task has it."""
        assert job.task is not None and self._plan.ledger is not None
        if job.ledger_tally is None:
            start, stop = self._graph.get_range(job.task)
            tally = self._demand_ledger_tally(self._plan.ledger, start, stop, job.unreachable)
            if isinstance(tally, PendingTally):
                self._refuse_if_inconclusive(job, tally.silent_sources)
                return False
            job.ledger_tally = tally
        return True

    def _run_task(self, job: _Job, inputs: dict[Edge, Output]) -> Steps[None]:
        outputs, ledger_tally, job.ledger_tally = list(inputs.values()), job.ledger_tally, None
        if self._get_kind(job) is TaskKind.STORE:
            job.unstored_output, job.blobs = yield from encode_blobs(outputs[0], self._settings)
            job.unstored_blobs = job.blobs
            self._store_blobs(job)
            return
        if ledger_tally is not None:
            output = yield from add_ledger_tally(outputs, ledger_tally)
        elif job.task is not None:
            kind, is_decided = self._graph.get_kind(job.task), not self._is_current
            output = yield from combine_inputs(kind, outputs, self._settings, is_decided)
        elif self._plan.batch is None:
            output = yield from assemble_read(self._graph, inputs, self._settings)
        else:
            output = join_tallies(outputs)
        self._finish_job(job, output)

    def _store_blobs(self, job: _Job) -> None:
        number, blobs = self._epoch.round_number, job.unstored_blobs
        job.unstored_blobs = [data for data in blobs if not self._blobs.store_blob(number, data)]
        if not job.unstored_blobs:
            self._finish_job(job, job.unstored_output)
            return
        servers = self._epoch.registry.servers
        if 2 * len(silent := servers & self._detector.suspected) >= len(servers):
            self._refuse_if_inconclusive(job, silent)  # another executor may reach more keepers

    def _finish_job(self, job: _Job, output: Output | None) -> None:
        job.output = output
        if job.task is None and self._plan.batch is None:
            self._outbox.notify_progress()
        elif job.task in (None, self._graph.root, self._graph.fold_root):
            self._clock.schedule_check(self._clock.now)  # for the SUM task, or the proposer
        elif self._is_current and output is not None and output.tally is not None:
            self._counts.tallies[job.task] = output
        self._push_output(job)

    def _push_output(self, job: _Job) -> None:
        if self._is_current and job.task is not None:
            for consumer, edge in self._graph.list_consumers(job.task):
                for executor in self._list_recipients(consumer):
                    if job.output is not None:
                        job.subscribers.setdefault((executor, edge), _Subscription())
        self._publish_output(job)

    def _list_recipients(self, consumer: Task) -> list[int]:
        """A suspicion may be stale, so the owner gets the input even if a substitute does."""
        if self._graph.get_kind(consumer) is TaskKind.LABEL:
            return [self._index]
        executors = self._graph.iterate_executors(consumer, self._epoch.height)
        executor = self._detector.select_responder(executors, self._closing_time)
        owner = self._get_owner(consumer)
        return [owner] if executor is None or executor == owner else [executor, owner]

    def _publish_output(self, job: _Job) -> None:
        if job.output is None:
            return
        subscribers, job.subscribers = job.subscribers, {}
        for (peer, edge), subscription in subscribers.items():
            if peer == self._index:
                if self._find_waiting_jobs(edge):
                    self._add_input(edge, job.output.select_edge(edge))
            # A request can cross the output in transit, so an early repeat is ignored.
            elif (
                peer,
                edge,
                subscription,
            ) not in self._queued_pages and self._retries.should_transmit(
                (peer, edge, subscription), peer, self._timing.transfer_timeout_seconds
            ):
                job.transfers.add((peer, edge))
                self._queued_pages.add((peer, edge, subscription))
                self._work.submit_steps(self._send_page(job, peer, edge, subscription))

    def _send_page(
        self, job: _Job, peer: int, edge: Edge, subscription: _Subscription
    ) -> Steps[None]:
        self._queued_pages.remove((peer, edge, subscription))
        if job.output is None:  # a new height has voided it
            return
        if (stream := self._streams.get(edge.task)) and subscription == _Subscription():
            closed_set = self._get_closed_set(edge.task.group) or {}
            session = self._detector.get_session(peer)
            if increment := stream.take_last_increment(peer, edge, session, closed_set):
                job.transfers.discard((peer, edge))
                self._send_increment(peer, edge, increment, is_provisional=False)
                return
        page = select_page(job.output, edge, subscription.row_offset)
        if page.tally is None or page.tally.stop == edge.stop:
            job.transfers.discard((peer, edge))
        heights = (self._store.current_height, self._epoch.height)
        result = encode_output(page, edge, heights, self._codec)
        self._outbox.send_message(peer, replace(result, batch_checksum=self._plan.batch_checksum))
        yield 0 if page.tally is None else CODEC_NANOSECONDS * page.tally.entry_count

    def _send_increment(
        self, peer: int, edge: Edge, increment: Increment, is_provisional: bool
    ) -> None:
        heights = (self._store.current_height, self._epoch.height)
        result = encode_output(increment.output, edge, heights, self._codec)
        self._outbox.count_mark(Mark.COUNT_STREAMED)
        self._outbox.send_message(
            peer,
            replace(result, base_checksum=increment.base_checksum, is_provisional=is_provisional),
        )
