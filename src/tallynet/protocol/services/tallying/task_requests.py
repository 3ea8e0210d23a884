"""Requests the missing inputs of a demanded job, each from its first reachable executor.

An executor that cannot reach the sources of an input, although others may, *refuses* the task, and
its consumer turns to the next executor. So does a holder that counts too slowly.
"""

import itertools
from itertools import islice

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import IncrementRequest, TaskRefusal, TaskRequest
from tallynet.protocol.placement.task_graph import Edge, TaskKind
from tallynet.protocol.services.tallying.increment_buffer import IncrementBuffer
from tallynet.protocol.services.tallying.task_jobs import Job, JobTable
from tallynet.protocol.services.tallying.vote_store import VoteStore


class InputRequester:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        plan: TallyPlan,
        store: VoteStore,
        table: JobTable,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = store.epoch
        self._plan = plan
        self._graph = plan.graph
        self._store = store
        self._table = table

    def request_input(self, job: Job, edge: Edge, increments: IncrementBuffer | None) -> None:
        """With `increments`, request only the rest. The whole count follows if that fails."""
        key = (edge, self._store.current_height)  # a decision can change the candidates
        executor: int | None
        if self._is_own_input(job, edge):
            executor = self._index
        elif job.is_substitute_allowed:
            request, current = job.requests[edge], job.executors.get(key)
            if current is not None and current in request.answered:
                current = None
            executors = self._plan.iterate_executors(edge.task)
            candidates = self._detector.defer_crashing_peers(executors)
            # The consumer has already passed over the earlier executors, which both tasks share.
            if job.kind is TaskKind.LABEL and self._store.allows_hedges:
                candidates = itertools.chain([self._index], candidates)
            executor = request.select_source(
                candidates,
                lambda peers: self._store.select_source(
                    peers, current, job.demand_start, job.unreachable
                ),
            )
            if executor is None:
                self._handle_exhausted_executors(job, edge, request.answered)
                return
            job.executors[key] = executor
        else:
            executor = self._select_without_rebuild(edge)
            if (substitute := job.executors.pop(key, executor)) != executor:
                self.send_request(job, edge, substitute)  # it stops
        if not self._detector.watch_peer(executor):
            return
        deadline = job.demand_start + self._timing.ping_timeout_seconds
        if increments is None or not job.is_substitute_allowed or self._clock.now >= deadline:
            self.send_request(job, edge, executor)
        elif job.requests[edge].is_due(executor, IncrementRequest):
            self._outbox.send_message(executor, increments.build_request(self._epoch.height, edge))

    def send_request(self, job: Job, edge: Edge, executor: int) -> None:
        height, unreachable, buffers = self._epoch.height, job.unreachable, self._table.buffers
        if self._graph.get_kind(edge.task) is TaskKind.COUNT:
            unreachable &= self._epoch.layout.cells[edge.task.group].voters
        row_offset = buffers[edge].row_count if edge in buffers else 0
        # A changed request is sent at once.
        key = (unreachable, job.is_substitute_allowed, row_offset)
        if job.requests[edge].is_due(executor, key):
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
                self._table.is_speculative,
            )
            self._outbox.send_message(executor, request)

    def handle_refusal(self, sender: int, refusal: TaskRefusal) -> None:
        for job in self._table.waiting_jobs.get(refusal.edge, []):
            if self._is_own_input(job, refusal.edge):  # it has no other source
                self.send_refusals(job)
            else:
                job.requests[refusal.edge].handle_denial(sender)
            self._clock.schedule_check(self._clock.now)

    def refuse_if_inconclusive(self, job: Job, silent_sources: PeerSet | None) -> None:
        """The job goes on until its demand expires, and its consumers still get the output."""
        # A suspicion from before the demand may be stale.
        deadline = job.demand_start + self._timing.ping_timeout_seconds
        if (
            job.is_substitute_allowed
            and self._store.is_search_inconclusive(silent_sources, job.unreachable)
            and self._clock.check_deadline(deadline)
        ):
            self.send_refusals(job)

    def send_refusals(self, job: Job) -> None:
        for peer, edge in job.subscribers:
            if job.requests[edge].is_due(peer, (TaskRefusal, peer)):
                self._outbox.count_mark(Mark.TASK_REFUSED)
                heights = (self._store.current_height, self._epoch.height)
                refusal = TaskRefusal(*heights, edge, self._plan.batch_checksum)
                self._outbox.send_message(peer, refusal)

    def _select_without_rebuild(self, edge: Edge) -> int:
        """A fold also uses what a standby has counted in the round, or can count from its disk."""
        executors = list(islice(self._plan.iterate_executors(edge.task), 1 + self._plan.is_final))
        selected = self._detector.select_peer(executors) if self._plan.is_final else None
        return executors[0] if selected is None else selected

    def _is_own_input(self, job: Job, edge: Edge) -> bool:
        """A STORE task runs where its first input is, which then does not travel."""
        return job.kind is TaskKind.STORE and edge == next(iter(job.inputs))

    def _handle_exhausted_executors(self, job: Job, edge: Edge, refusers: PeerSet) -> None:
        """A refusal is not passed on: each task above would try all of its executors in turn."""
        executors = PeerSet.from_indices(self._plan.iterate_executors(edge.task))
        is_stored = self._graph.get_kind(edge.task) is TaskKind.STORE
        task = self._graph.find_source(edge.task) if is_stored else edge.task
        if self._graph.get_kind(task) is TaskKind.COUNT and not refusers:
            self._store.report_loss(self._epoch.layout.cells[task.group], executors)
            self._store.request_successors(executors)
        job.silent_sources = executors - refusers
        self.refuse_if_inconclusive(job, job.silent_sources)
