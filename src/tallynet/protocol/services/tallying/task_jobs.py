"""The jobs of one task graph on this peer, and the inputs that each of them waits for."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.placement.task_graph import Edge, Task, TaskKind
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.services.tallying.tally_pages import PageBuffer
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.tally.paged_tally import PagedTally

JobKey = Task | range  # the rows of a read


class Subscription(NamedTuple):
    job_id: int = 0
    row_offset: int = 0


@dataclass(eq=False)
class Job:
    task: Task | None  # None for a read: of a client, or of a batch for a SUM task
    kind: TaskKind | None
    inputs: dict[Edge, Output | None]
    requests: defaultdict[Edge, PendingRequest]  # for its inputs, and to refuse its outputs
    job_id: int
    output: Output | None = None
    is_returned: bool = False  # whether `read_rows` has returned `output` to a client
    demand_start: float = math.inf
    demand_expiry: float = -math.inf
    unreachable: PeerSet = NO_PEERS
    is_substitute_allowed: bool = True
    permission: TallyPermission | None = None
    executors: dict[tuple[Edge, int], int] = field(default_factory=dict)  # as last selected
    subscribers: dict[tuple[int, Edge], Subscription] = field(default_factory=dict)
    transfers: set[tuple[int, Edge]] = field(default_factory=set)  # whose last page is unsent
    is_started: bool = False  # whether it has all inputs or, for a COUNT task, the closed set
    ledger_tally: PagedTally | None = None  # the further input of a SUM task
    unstored_output: Output | None = None  # of a STORE task, until `unstored_blobs` is empty
    blobs: list[bytes] = field(default_factory=list)
    unstored_blobs: list[bytes] = field(default_factory=list)
    silent_sources: PeerSet | None = None  # in the last check, of an input without an executor


class JobTable:
    def __init__(
        self, detector: FailureDetector, random: Random, plan: TallyPlan, is_speculative: bool
    ) -> None:
        """`is_speculative`: the jobs may count closing entries that are not committed."""
        self.is_speculative = is_speculative
        self._detector = detector
        self._random = random
        self._graph = plan.graph
        self.jobs: dict[JobKey, Job] = {}
        self.waiting_jobs: dict[Edge, list[Job]] = {}
        self.buffers: dict[Edge, PageBuffer] = {}  # of the inputs that have begun to arrive

    def add_job(self, key: JobKey, inputs: Iterable[Edge]) -> Job:
        task = key if isinstance(key, Task) else None
        kind = None if task is None else self._graph.get_kind(task)
        requests = defaultdict[Edge, PendingRequest](partial(PendingRequest, self._detector))
        job_id = self._random.getrandbits(16)
        job = self.jobs[key] = Job(task, kind, dict.fromkeys(inputs), requests, job_id)
        for edge in job.inputs:
            self.waiting_jobs.setdefault(edge, []).append(job)
        return job

    def remove_job(self, key: JobKey) -> None:
        job = self.jobs.pop(key)
        for edge, output in job.inputs.items():
            if output is None:
                self.waiting_jobs[edge].remove(job)
                if not self.waiting_jobs[edge]:
                    self.buffers.pop(edge, None)

    def clear_jobs(self) -> None:
        self.jobs.clear()
        self.waiting_jobs.clear()
        self.buffers.clear()

    def take_waiting_jobs(self, edge: Edge) -> list[Job]:
        """Call it once the input `edge` is complete."""
        self.buffers.pop(edge, None)
        return self.waiting_jobs.pop(edge, [])
