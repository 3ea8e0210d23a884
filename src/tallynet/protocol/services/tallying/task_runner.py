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
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.refusals import Refusals
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.messages.tallying import TaskRefusal, TaskRequest, TaskResult
from tallynet.protocol.placement.task_graph import Edge, Task, TaskKind
from tallynet.protocol.records.cell_log import Admissions, VoteId, compute_closed_set_checksum
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.tally_pages import PageBuffer, select_page
from tallynet.protocol.services.tallying.task_output import (
    Output,
    assemble_read,
    combine_inputs,
    decode_output,
    encode_output,
)
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import Tally, merge_tallies
from tallynet.tally.vector import DecodeError

# With more consumers for each count, as above 9 cells, the pings that probe them in advance delay
# every round. A lost one is then found by the requests. See journal/decisions/scale-real.md.
MAX_PROBED_CONSUMER_COUNT = 3
MAX_READ_COPIES = 2  # of a tally, in the jobs of overlapping reads

_Vote = tuple[int, VoteId]  # with its voter


class _Subscription(NamedTuple):
    job_id: int = 0
    row_offset: int = 0


@dataclass(eq=False)
class _Job:
    task: Task | None  # None for a client's read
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
    missing_votes: list[_Vote] | None = None  # of a COUNT task, once the cell closed
    counted_votes: set[_Vote] = field(default_factory=set)  # of a COUNT task
    tally: Tally | None = None  # of `counted_votes`


class TaskRunner:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        random: Random,
        store: VoteStore,
        reconstruction: FragmentReconstruction,
        codec: VectorCodec,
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
        self._graph = store.epoch.graph
        self._store = store
        self._reconstruction = reconstruction
        self._codec = codec
        self._is_tally_lost = is_tally_lost
        self._jobs: dict[Task | range, _Job] = {}
        self._counting_jobs: list[_Job] = []
        self._waiting_jobs: dict[Edge, list[_Job]] = {}
        self._buffers: dict[Edge, PageBuffer] = {}  # of the inputs that have begun to arrive
        self._retries = detector.create_retries()
        self._closing_time = -math.inf
        self._is_current = self._epoch.height == self._store.current_height
        cell = self._epoch.layout.get_cell(self._index)
        if self._is_current and cell and self._index in cell.holders[: cell.slice_count]:
            self._get_job(Task(0, cell.index, cell.holders.index(self._index)))
        store.set_listener(self._resume_counting)

    @property
    def is_finished(self) -> bool:
        """Whether each task has sent its whole output, and each read has been returned."""
        return all(
            job.is_returned if job.task is None else job.output is not None and not job.transfers
            for job in self._jobs.values()
        )

    @property
    def has_lost_read(self) -> bool:
        return any(job.task is None and self._has_lost_input(job) for job in self._jobs.values())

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
        for job in self._counting_jobs:
            self._count_votes(job, self._store.fragments)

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
    ) -> Tally | None:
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

    def handle_request(self, sender: int, request: TaskRequest) -> None:
        edge, row_offset = request.edge, request.row_offset
        if edge.start + row_offset >= edge.stop:
            raise RemoteProtocolError(f"row_offset is {row_offset}; {edge} has no such row")
        job, job_id = self._get_job(edge.task), 0 if self._is_current else request.job_id
        job.subscribers[sender, edge] = _Subscription(job_id, row_offset)
        job.is_substitute_allowed = request.is_substitute_allowed
        job.permission = request.permission
        self._demand_job(job, request.unreachable)
        self._publish_output(job)

    def handle_result(self, sender: int, result: TaskResult) -> None:
        if result.voter_count > (limit := len(self._epoch.registry.members)):
            raise RemoteProtocolError(f"voter_count is {result.voter_count}; expected 0 to {limit}")
        if not (jobs := self._find_waiting_jobs(edge := result.edge)):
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
            else:
                job.refusals.setdefault(refusal.edge, Refusals(self._environment)).add_peer(sender)
            self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        now = self._clock.now
        for key, job in list(self._jobs.items()):
            if now < job.demand_expiry:
                self._request_inputs(job)
            elif job.task is None:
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
        for edge in inputs:
            self._waiting_jobs.setdefault(edge, []).append(job)
        if task is not None and self._get_owner(task) != self._index:
            self._outbox.count_mark(Mark.TASK_SUBSTITUTED)
        if not inputs:
            self._counting_jobs.append(job)
            self._resume_counting()
        return job

    def _remove_job(self, key: Task | range) -> None:
        job = self._jobs.pop(key)
        for edge, output in job.inputs.items():
            if output is None:
                self._waiting_jobs[edge].remove(job)
                if not self._waiting_jobs[edge]:
                    self._buffers.pop(edge, None)

    def _get_owner(self, task: Task) -> int:
        return next(self._graph.iterate_executors(task, self._epoch.height))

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
        if job in self._counting_jobs:
            assert job.task is not None
            if not job.is_substitute_allowed and self._get_owner(job.task) != self._index:
                return
            cell = self._epoch.layout.cells[job.task.group]
            self._store.fetch_closed_set(cell)
            self._refuse_if_inconclusive(job, self._store.get_silent_sources(cell))
            for voter, vote_id in job.missing_votes or ():
                if self._store.get_fragment(voter, vote_id, job.task.part) is None:
                    silent_sources = self._reconstruction.request_fragment(
                        voter, vote_id, job.task.part, job.unreachable
                    )
                    self._refuse_if_inconclusive(job, silent_sources)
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
                self._outbox.send_message(peer, TaskRefusal(*heights, edge, is_lost))

    def _handle_exhausted_executors(self, job: _Job, edge: Edge, refusers: PeerSet) -> None:
        """A refusal is not passed on: each task above would try all of its executors in turn."""
        executors = PeerSet.from_indices(self._store.custody.iterate_executors(edge.task))
        if self._graph.get_kind(edge.task) is TaskKind.COUNT and not refusers:
            self._store.report_loss(self._epoch.layout.cells[edge.task.group], executors)
            self._store.request_successors(executors)
        self._refuse_if_inconclusive(job, executors - refusers)
        if refusers:
            job.refusals[edge].handle_exhaustion()

    def _request_input(self, job: _Job, edge: Edge) -> None:
        key = (edge, self._store.current_height)  # a decision can change the candidates
        if job.is_substitute_allowed:
            refusers = job.refusals[edge].peers if edge in job.refusals else NO_PEERS
            candidates = self._store.custody.iterate_executors(edge.task)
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

    def _send_request(self, job: _Job, edge: Edge, executor: int) -> None:
        height, unreachable = self._epoch.height, job.unreachable
        if self._graph.get_kind(edge.task) is TaskKind.COUNT:
            unreachable &= self._epoch.layout.cells[edge.task.group].voters
        row_offset = self._buffers[edge].row_count if edge in self._buffers else 0
        # A changed request is sent at once.
        key = (edge, unreachable, job.is_substitute_allowed, row_offset)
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
            )
            self._outbox.send_message(executor, request)

    def _resume_counting(self) -> None:
        """Run each COUNT task whose closed set and slices are here."""
        for job in list(self._counting_jobs):
            assert job.task is not None
            closed_set, fragment_index = self._store.get_closed_set(job.task.group), job.task.part
            if closed_set is None:
                continue
            if job.missing_votes is None:
                job.missing_votes = list(closed_set.items())
                # A vote is admitted before its last fragments arrive, so those get some time.
                delay = self._timing.pull_delay_seconds
                if self._store.allows_hedges:
                    delay = self._detector.hedge_timeout_seconds
                job.demand_start = min(job.demand_start, self._clock.now + delay)
                job.demand_expiry = self._clock.now + self._timing.demand_lease_seconds
                is_demanded = self._clock.now >= job.demand_start
                self._clock.schedule_check(self._clock.now if is_demanded else job.demand_start)
            while job.missing_votes and (
                self._store.get_fragment(*job.missing_votes[-1], fragment_index) is not None
            ):
                job.missing_votes.pop()
            if not job.missing_votes:
                self._finish_counting(job, closed_set)

    def _finish_counting(self, job: _Job, closed_set: Admissions) -> None:
        tally = self._count_votes(job, closed_set.items())
        job.missing_votes = [vote for vote in closed_set.items() if vote not in job.counted_votes]
        if job.missing_votes:  # their slices were corrupt, and are restored like lost ones
            job.demand_start = min(job.demand_start, self._clock.now)
            self._clock.schedule_check(self._clock.now)
        else:
            self._counting_jobs.remove(job)
            checksum = compute_closed_set_checksum(closed_set)
            self._finish_job(job, Output(len(closed_set), checksum, tally))

    def _count_votes(self, job: _Job, votes: Iterable[_Vote]) -> Tally:
        """Return the tally of those `votes` whose slices are here, reusing the last call's."""
        assert job.task is not None
        slices = {
            vote: payload
            for vote in votes
            if (payload := self._store.get_fragment(*vote, job.task.part)) is not None
        }
        if not job.counted_votes <= slices.keys():
            job.counted_votes, job.tally = set(), None
        uncounted = [item for item in slices.items() if item[0] not in job.counted_votes]
        if uncounted or job.tally is None:
            tally = self._count_slices(job, uncounted)
            job.tally = tally if job.tally is None else merge_tallies([job.tally, tally])
        return job.tally

    def _count_slices(self, job: _Job, slices: list[tuple[_Vote, bytes]]) -> Tally:
        """Return the tally of those `slices` that can be decoded, and discard the others."""
        assert job.task is not None
        payloads = [payload for _, payload in slices]
        try:
            tally = self._codec.count_slices(payloads, *self._graph.get_range(job.task))
        except DecodeError:
            if middle := len(slices) // 2:
                halves = (slices[:middle], slices[middle:])
                return merge_tallies([self._count_slices(job, half) for half in halves])
            self._outbox.count_mark(Mark.SLICE_UNDECODABLE)
            self._store.discard_fragment(*slices[0][0], job.task.part)
            return self._count_slices(job, [])
        job.counted_votes.update(vote for vote, _ in slices)
        return tally

    def _find_waiting_jobs(self, edge: Edge) -> list[_Job]:
        if self._is_current:  # a pushed input can arrive before its task has a job
            for consumer, consumed_edge in self._graph.list_consumers(edge.task):
                if consumed_edge == edge:
                    self._get_job(consumer)
        return self._waiting_jobs.get(edge, [])

    def _add_input(self, edge: Edge, output: Output) -> None:
        self._buffers.pop(edge, None)
        for job in self._waiting_jobs.pop(edge, []):
            job.inputs[edge] = output
            inputs = {key: item for key, item in job.inputs.items() if item is not None}
            if len(inputs) == len(job.inputs):
                job.inputs = {}
                self._finish_job(job, self._run_task(job.task, inputs))

    def _run_task(self, task: Task | None, inputs: dict[Edge, Output]) -> Output | None:
        if task is None:
            return assemble_read(self._graph, inputs, self._settings)
        kind, is_decided = self._graph.get_kind(task), not self._is_current
        return combine_inputs(kind, list(inputs.values()), self._settings, is_decided)

    def _finish_job(self, job: _Job, output: Output | None) -> None:
        job.output = output
        if job.task is None:
            self._outbox.notify_progress()
        elif job.task == self._graph.root:
            self._clock.schedule_check(self._clock.now)  # for the proposer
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
            elif self._retries.should_transmit(
                (peer, edge, subscription), peer, self._timing.transfer_timeout_seconds
            ):
                page = select_page(job.output, edge, subscription.row_offset)
                job.transfers.add((peer, edge))
                if page.tally is None or page.tally.stop == edge.stop:
                    job.transfers.remove((peer, edge))
                heights = (self._store.current_height, self._epoch.height)
                self._outbox.send_message(peer, encode_output(page, edge, heights, self._codec))
