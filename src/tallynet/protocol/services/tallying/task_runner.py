"""Runs this peer's share of the task graph.

Without faults, each output is pushed to the tasks that need it. If the labels are late, the
proposer *demands* the root task. A demanded task requests each missing input from the first
reachable executor of that input, for which the request is a demand in turn. So only what is
missing is recomputed. A client's read of an old tally is a demand too.

The tasks of the current height are *speculative*: they start when a holder accepts the entry that
closes its cell, and so run while that entry commits. Each output names its votes by a checksum, and
the proposer takes only labels whose checksum is that of the committed closed sets.
"""

import math
from random import Random

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.chain.transfer_gate import RoundPhase
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import TaskRefusal, TaskRequest, TaskResult
from tallynet.protocol.placement.task_graph import FOLD_KINDS, Edge, Task, TaskKind
from tallynet.protocol.records.cell_log import (
    Admissions,
    combine_checksums,
)
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.tallying.batch_rebuilder import BatchRebuilder
from tallynet.protocol.services.tallying.count_stream import MAX_WATCHED_CONSUMER_COUNT, CountStream
from tallynet.protocol.services.tallying.count_streams import CountStreams
from tallynet.protocol.services.tallying.count_tasks import CountTasks
from tallynet.protocol.services.tallying.height_counts import HeightCounts
from tallynet.protocol.services.tallying.ledger_sums import LedgerSums
from tallynet.protocol.services.tallying.rebuild_window import RebuildWindow
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.stored_sums import BlobStore, PendingTally
from tallynet.protocol.services.tallying.tally_pages import PageBuffer
from tallynet.protocol.services.tallying.task_jobs import Job, JobKey, JobTable, Subscription
from tallynet.protocol.services.tallying.task_output import (
    Output,
    add_ledger_tally,
    assemble_read,
    combine_inputs,
    decode_output,
    encode_blobs,
    join_tallies,
)
from tallynet.protocol.services.tallying.task_publisher import OutputPublisher
from tallynet.protocol.services.tallying.task_requests import InputRequester
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.codec import VectorCodec
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import Steps

MAX_READ_COPIES = 2  # of a tally, in the jobs of overlapping reads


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
        batch_rebuilder: BatchRebuilder,
        codec: VectorCodec,
        ledger_sums: LedgerSums,
        blobs: BlobStore,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._settings = store.epoch.settings
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = store.epoch
        self._plan = plan
        self._graph = plan.graph
        self._counts = counts
        self._work = counts.create_work_group()
        self._ledger_sums = ledger_sums
        self._store = store
        self._codec = codec
        self._blobs = blobs
        self._environment = environment
        self._random = random
        self._reconstruction = reconstruction
        self._batch_rebuilder = batch_rebuilder
        self._is_current = plan.is_current
        self._start_jobs(is_speculative=plan.is_current)
        cell = self._epoch.layout.get_cell(self._index)
        if self._is_current and cell and self._index in cell.holders[: cell.slice_count]:
            self._get_job(Task(0, cell.index, cell.holders.index(self._index)))

    @property
    def is_finished(self) -> bool:
        """Whether each task has sent its whole output, and each read has been returned.

        The blobs of a STORE task must be confirmed at each height until a decision records them.
        """
        if any(job.blobs for job in self._jobs.values()) and self._plan.needs_fold:
            return False
        return not self._work.pending and all(
            job.is_returned if job.task is None else job.output is not None and not job.transfers
            for job in self._jobs.values()
        )

    def close(self) -> None:
        """Also free the tallies, which reference cycles would keep until a full collection."""
        self._work.cancel_steps()
        self._count_tasks.close()
        self._table.clear_jobs()

    def handle_new_height(self) -> None:
        """A decision can change the keepers, so each blob of a fold must be confirmed again.

        It can also end the fold, so that waits for a request at the new height.
        """
        for key, job in list(self._jobs.items()):
            if job.kind is TaskKind.STORE:
                job.output, job.unstored_blobs = None, job.blobs
                job.subscribers, job.demand_expiry = {}, -math.inf
            elif job.kind is TaskKind.MANIFEST:
                job.output, job.subscribers = None, {}
                self._table.remove_job(key)

    def get_output(self, task: Task) -> Output | None:
        job = self._jobs.get(task)
        return None if job is None else job.output

    def start_counting(self, cell_index: int, slice_index: int) -> None:
        """Count the slice once the cell has closed, and push the output to its consumers."""
        if (task := Task(0, cell_index, slice_index)) not in self._jobs:
            self._publisher.connect_consumers(task)
            self._get_job(task)

    def start_streaming(self, cell_index: int, slice_index: int) -> CountStream | None:
        """Like `start_counting`, but the whole count is computed only if it is requested."""
        if not self._table.is_speculative:
            return None
        self._remove_idle_count(task := Task(0, cell_index, slice_index))
        return self.streams.get_sender(task)

    def stop_counting(self, cell_index: int, slice_index: int) -> None:
        """Undo `start_counting`: no missing slice is requested unless a consumer demands it."""
        self._remove_idle_count(task := Task(0, cell_index, slice_index))
        if (job := self._jobs.get(task)) is not None and not job.subscribers:
            job.demand_expiry = -math.inf

    def prepare_counting(self) -> None:
        """Count the slices that are here. Meant for the time in which the cell's log commits."""
        self._count_tasks.count_backlogs()

    def handle_accepted_close(self, cell_index: int, admissions: Admissions) -> None:
        if self._table.is_speculative:
            self._count_tasks.add_accepted_set(cell_index, admissions)

    def handle_closed_set(self) -> None:
        if self._count_tasks.has_dropped_entry:
            self.end_speculation()
        self._count_tasks.handle_closed_set()

    def end_speculation(self) -> None:
        """Forget all inputs and outputs, since one has counted an entry that was not committed.

        From now on this peer takes no speculative input, and its requests have the same effect on
        their receivers. So the proposer's demand recomputes the labels from the closed sets.
        """
        if self._table.is_speculative:
            self._outbox.count_mark(Mark.SPECULATION_FAILED)
            self._work.cancel_steps()
            self._counts.discard_outputs()
            self._start_jobs(is_speculative=False)
            self._clock.schedule_check(self._clock.now)

    def probe_consumers(self, closing_time: float) -> None:
        """Push each output to a substitute too, if its consumer is silent since `closing_time`."""
        if self._store.allows_hedges and self._graph.count_fanout <= MAX_WATCHED_CONSUMER_COUNT:
            self._publisher.closing_time = closing_time
            for job in list(self._jobs.values()):
                self._publisher.push_output(job)

    def replace_lost_consumers(self) -> None:
        """Large votes have no standbys, so their outputs follow the suspicions of this peer."""
        has_losses = self._detector.suspected or self._detector.has_outage
        if has_losses and not self._store.allows_hedges:
            for job in list(self._jobs.values()):
                self._publisher.replace_lost_consumers(job)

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
        self._table.remove_job(rows)
        return output.tally

    def demand_fold(self, is_substitute_allowed: bool) -> Output | None:
        """Return the digest and the parts of the tally once they are stored, or demand that."""
        self.demand_task(self._graph.fold_root, NO_PEERS, is_substitute_allowed)
        return self.get_output(self._graph.fold_root)

    def handle_request(self, sender: int, request: TaskRequest) -> None:
        edge, row_offset = request.edge, request.row_offset
        if edge.start + row_offset >= edge.stop:
            raise RemoteProtocolError(f"row_offset is {row_offset}; {edge} has no such row")
        if not request.allows_speculation:
            self.end_speculation()
        is_new = edge.task not in self._jobs
        job, job_id = self._get_job(edge.task), 0 if request.allows_speculation else request.job_id
        job.subscribers[sender, edge] = Subscription(job_id, row_offset)
        # A fold that waits for its executors must not hold back a read of the same tasks.
        is_read = not (self._is_current or is_new) and self._clock.now < job.demand_expiry
        job.is_substitute_allowed = request.is_substitute_allowed or (
            is_read and job.is_substitute_allowed
        )
        job.permission = request.permission
        self._demand_job(job, request.unreachable)
        self._publisher.publish_output(job)

    def handle_result(self, sender: int, result: TaskResult) -> None:
        if result.voter_count > (limit := self._plan.max_voter_count):
            raise RemoteProtocolError(f"voter_count is {result.voter_count}; expected 0 to {limit}")
        if result.is_speculative and not self._table.is_speculative:
            return
        if not (jobs := self._find_waiting_jobs(edge := result.edge)):
            return
        is_stale = result.height < self._store.current_height
        if is_stale and self._graph.get_kind(edge.task) in FOLD_KINDS:
            return
        # A whole output replaces any pages.
        buffer = (result.page and self._table.buffers.get(edge)) or PageBuffer(edge)
        if result.page is not None and result.page[0] != edge.start + buffer.row_count:
            return
        page = decode_output(result, self._graph.get_kind(edge.task), self._codec, self._settings)
        self._work.record_progress()
        if (output := buffer.add_page(page)) is not None:
            self._add_input(edge, output)
        else:
            self._table.buffers[edge] = buffer
            self._requester.send_request(jobs[0], edge, sender)

    def handle_refusal(self, sender: int, refusal: TaskRefusal) -> None:
        self._requester.handle_refusal(sender, refusal)

    def check_timeouts(self) -> None:
        now = self._clock.now
        for key, job in list(self._jobs.items()):
            if now < job.demand_expiry:
                self._request_inputs(job)
            elif job.task is None and key in self._jobs:
                self._table.remove_job(key)

    def _start_jobs(self, is_speculative: bool) -> None:
        environment, detector = self._environment, self._detector
        plan, store, codec, work = self._plan, self._store, self._codec, self._work
        self._table = JobTable(detector, self._random, plan, is_speculative)
        self._jobs = self._table.jobs
        self._requester = InputRequester(environment, detector, plan, store, self._table)
        self._publisher = OutputPublisher(
            environment, detector, plan, store, codec, work, is_speculative, self._add_local_input
        )
        self._count_tasks = CountTasks(
            environment,
            detector,
            plan,
            store,
            self._counts,
            self._reconstruction,
            self._requester,
            RebuildWindow(environment, store, self._blobs, self._batch_rebuilder),
            self._finish_job,
        )
        self.streams = CountStreams(
            environment, detector, plan, store, codec, work, self._await_stream, self._add_input
        )

    def _get_job(self, task: Task) -> Job:
        return self._jobs.get(task) or self._add_job(task, self._graph.list_inputs(task))

    def _remove_idle_count(self, task: Task) -> None:
        job = self._jobs.get(task)
        if job is not None and not (job.is_started or job.subscribers):
            self._table.remove_job(task)
            del self._count_tasks.counters[job]

    def _get_read_job(self, start: int, stop: int) -> Job:
        """Reads of the same parts share a job. Above a limit, all further ones share the whole."""
        edges = self._graph.list_read_edges(start, stop)
        parts = [edge for edge in edges if edge.start < stop and start < edge.stop]
        rows = range(parts[0].start, parts[-1].stop) if parts else range(0)
        held_count = sum(len(key) for key in self._jobs if isinstance(key, range))
        if rows not in self._jobs and held_count > MAX_READ_COPIES * self._settings.probe_count:
            rows = range(self._settings.probe_count)
            edges = self._graph.list_read_edges(0, rows.stop)
        return self._jobs.get(rows) or self._add_job(rows, edges)

    def _add_job(self, key: JobKey, inputs: list[Edge]) -> Job:
        if isinstance(key, Task) and key in self._counts.tallies and self._plan.is_final:
            job = self._table.add_job(key, [])
            job.output = self._counts.tallies[key]
            return job
        job = self._table.add_job(key, inputs)
        if job.task is not None and self._plan.get_owner(job.task) != self._index:
            self._outbox.count_mark(Mark.TASK_SUBSTITUTED)
        if job.kind is TaskKind.COUNT:
            self._count_tasks.add_job(job)
        return job

    def _demand_job(self, job: Job, unreachable: PeerSet) -> None:
        job.demand_start = min(job.demand_start, self._clock.now)
        job.demand_expiry = self._clock.now + self._timing.demand_lease_seconds
        job.unreachable = unreachable
        self._detector.adopt_suspicions(unreachable)
        self._request_inputs(job)

    def _request_inputs(self, job: Job) -> None:
        if job.output is not None or not self._clock.check_deadline(job.demand_start):
            return
        self._clock.schedule_tick()
        is_background = job.kind is TaskKind.STORE and self._plan.is_final and not job.is_started
        if is_background and not self._blobs.gate.check_gate(RoundPhase.CLOSING):
            return
        job.silent_sources = None
        if job in self._count_tasks.counters:
            assert job.task is not None
            if not job.is_substitute_allowed and self._plan.get_owner(job.task) != self._index:
                return
            self._count_tasks.request_votes(job)
        elif job.unstored_output is not None:
            self._store_blobs(job)
        else:
            self._start_if_ready(job)
        for edge, output in job.inputs.items():
            if output is None:
                self._requester.request_input(job, edge, self.streams.buffers.get(edge))

    def _find_waiting_jobs(self, edge: Edge) -> list[Job]:
        if self._is_current:  # a pushed input can arrive before its task has a job
            for consumer, consumed_edge in self._graph.list_consumers(edge.task):
                if consumed_edge == edge:
                    self._get_job(consumer)
        return self._table.waiting_jobs.get(edge, [])

    def _await_stream(self, edge: Edge) -> bool:
        jobs = self._find_waiting_jobs(edge) if self._table.is_speculative else []
        if jobs and jobs[0].task is not None and edge not in self.streams.buffers:
            self._publisher.has_standby_executors = True
            self._publisher.connect_consumers(jobs[0].task)
        return bool(jobs)

    def _add_local_input(self, edge: Edge, output: Output) -> None:
        if self._find_waiting_jobs(edge):
            self._add_input(edge, output.select_edge(edge))

    def _add_input(self, edge: Edge, output: Output) -> None:
        self.streams.buffers.pop(edge, None)
        for job in self._table.take_waiting_jobs(edge):
            job.inputs[edge] = output
            self._start_if_ready(job)

    def _start_if_ready(self, job: Job) -> None:
        if job.is_started:
            return
        if job.kind is TaskKind.SUM and not self._fetch_ledger_tally(job):
            return
        inputs = {edge: item for edge, item in job.inputs.items() if item is not None}
        if len(inputs) == len(job.inputs):
            job.is_started, job.inputs = True, {}
            self._work.submit_steps(self._run_task(job, inputs))

    def _fetch_ledger_tally(self, job: Job) -> bool:
        """Return whether the SUM task has it."""
        assert job.task is not None and self._plan.ledger is not None
        if job.ledger_tally is None:
            start, stop = self._graph.get_range(job.task)
            if not self._plan.is_final and self._ledger_sums.is_left_to_standby(start, stop):
                self._requester.send_refusals(job)
                return False
            tally = self._ledger_sums.demand_tally(self._plan.ledger, start, stop, job.unreachable)
            if isinstance(tally, PendingTally):
                self._requester.refuse_if_inconclusive(job, tally.silent_sources)
                return False
            job.ledger_tally = tally
        return True

    def _run_task(self, job: Job, inputs: dict[Edge, Output]) -> Steps[None]:
        outputs, ledger_tally, job.ledger_tally = list(inputs.values()), job.ledger_tally, None
        if job.kind is TaskKind.STORE:
            job.unstored_output, job.blobs = yield from encode_blobs(outputs, self._index)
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

    def _store_blobs(self, job: Job) -> None:
        number, blobs = self._epoch.round_number, job.unstored_blobs
        job.unstored_blobs = [data for data in blobs if not self._blobs.store_blob(number, data)]
        if not job.unstored_blobs:
            self._finish_job(job, job.unstored_output)
            return
        servers = self._epoch.registry.servers
        if 2 * len(silent := servers & self._detector.suspected) >= len(servers):
            # Another executor may reach more keepers.
            self._requester.refuse_if_inconclusive(job, silent)

    def _finish_job(self, job: Job, output: Output | None) -> None:
        if output is None and self._table.is_speculative:  # its inputs count different votes
            self.end_speculation()
            return
        job.output = output
        self._work.record_progress()
        if job.task is None and self._plan.batch is None:
            self._outbox.notify_progress()
        elif job.task in (None, self._graph.root, self._graph.fold_root):
            self._clock.schedule_check(self._clock.now)  # for the SUM task, or the proposer
        elif self._is_current and output is not None and output.tally is not None:
            self._counts.tallies[job.task] = output
        elif self._is_current and self._epoch.layout.has_standby_sums:
            self._clock.schedule_tick()  # for `SumStandby`
        self._publisher.push_output(job)
