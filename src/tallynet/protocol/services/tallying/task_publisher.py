"""Sends a job's output to those that have requested it and, in an open round, to its consumers."""

import math
from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.placement.task_graph import Edge, Task, TaskKind
from tallynet.protocol.services.tallying.count_stream import EXECUTOR_COUNT
from tallynet.protocol.services.tallying.tally_pages import select_page
from tallynet.protocol.services.tallying.task_jobs import Job, Subscription
from tallynet.protocol.services.tallying.task_output import Output, encode_output
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.tallying.work_queue import WorkGroup
from tallynet.tally.codec import VectorCodec
from tallynet.tally.steps import Steps, estimate_codec_nanoseconds

# With this many phones, a cell's participation is within that margin of the fleet's.
MIN_PHONES_PER_CELL, QUORUM_MARGIN_PERCENT = 1_000, 5
# An output is pushed to no later executor of its consumer. With 30% lost, 1 in 400 needs one.
MAX_EXECUTOR_COUNT = 5


class OutputPublisher:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        plan: TallyPlan,
        store: VoteStore,
        codec: VectorCodec,
        work: WorkGroup,
        is_speculative: bool,
        deliver_locally: Callable[[Edge, Output], None],
    ) -> None:
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._epoch = store.epoch
        self._plan = plan
        self._graph = plan.graph
        self._store = store
        self._codec = codec
        self._work = work
        self._is_speculative = is_speculative
        self._deliver_locally = deliver_locally
        self._request = PendingRequest(detector)
        self._queued_pages: set[tuple[int, Edge, Subscription]] = set()  # with their receivers
        self._substitutes: set[tuple[Task, Task, int]] = set()  # (task, consumer, substitute)
        self.has_standby_executors = False  # whether two peers run each MERGE task
        self.closing_time = -math.inf  # a consumer that is silent since then is probed

    def push_output(self, job: Job) -> None:
        if self._plan.is_current and job.task is not None and not self._is_for_checkpoint(job):
            for consumer, edge in self._graph.list_consumers(job.task):
                for executor in self._list_recipients(consumer):
                    if job.output is not None:
                        job.subscribers.setdefault((executor, edge), Subscription())
        self.publish_output(job)

    def replace_lost_consumers(self, job: Job) -> None:
        """Connect to the substitute of each suspected consumer, and push it a finished output.

        Only during an outage are they pinged: a consumer that is killed resets its connection.
        """
        if job.task is None or self._is_for_checkpoint(job):
            return
        detector = self._detector
        select = detector.select_peer if detector.has_outage else detector.find_unsuspected
        for consumer, edge in self._list_remote_consumers(job.task):
            executor = select(islice(self._plan.iterate_executors(consumer), MAX_EXECUTOR_COUNT))
            if executor is None or executor == self._plan.get_owner(consumer):
                continue
            if (key := (job.task, consumer, executor)) not in self._substitutes:
                self._substitutes.add(key)
                self._outbox.open_connection(executor)
                if job.output is not None and edge.task == job.task:
                    job.subscribers.setdefault((executor, edge), Subscription())
        self.publish_output(job)

    def _list_remote_consumers(self, task: Task) -> list[tuple[Task, Edge]]:
        """A LABEL task runs where its input is, so its own consumers take its place."""
        consumers = self._graph.list_consumers(task)
        if consumers and self._graph.get_kind(consumers[0][0]) is TaskKind.LABEL:
            return self._graph.list_consumers(consumers[0][0])
        return consumers

    def connect_consumers(self, task: Task) -> None:
        """Take the handshakes for the output of `task` off the round's critical path."""
        for consumer, _ in self._graph.list_consumers(task):
            if self._graph.get_kind(consumer) is TaskKind.LABEL:
                self.connect_consumers(consumer)
            else:
                for peer in self._list_fixed_recipients(consumer):
                    self._outbox.open_connection(peer)

    def _is_for_checkpoint(self, job: Job) -> bool:
        """Return whether `job` has counted a cell of phones that has closed far below the quorum.

        Its consumers would add the whole ledger and elect labels, which no decision needs. Phones
        are spread evenly over the cells. If the guess is wrong, the proposer demands the output.
        """
        epoch = self._epoch
        if job.kind is not TaskKind.COUNT or job.task is None or job.output is None:
            return False
        if len(epoch.registry.phones) < MIN_PHONES_PER_CELL * len(epoch.layout.cells):
            return False
        voters = epoch.layout.cells[job.task.group].voters
        vote_count = job.output.voter_count + len(voters & epoch.ledger.voters)
        return 100 * vote_count < (epoch.settings.quorum_percent - QUORUM_MARGIN_PERCENT) * len(
            voters
        )

    def _list_recipients(self, consumer: Task) -> list[int]:
        """A suspicion may be stale, so the owner gets the input even if a substitute does."""
        if self._graph.get_kind(consumer) is TaskKind.LABEL:
            return [self._index]
        executors = self._graph.iterate_executors(consumer, self._epoch.height)
        executor = self._detector.select_responder(executors, self.closing_time)
        peers = self._list_fixed_recipients(consumer)
        return peers if executor is None or executor in peers else [executor, *peers]

    def _list_fixed_recipients(self, consumer: Task) -> list[int]:
        """Labels are small, so an inner GATHER task has a standby whenever the MERGE tasks have."""
        graph = self._graph
        is_inner = graph.get_kind(consumer) is TaskKind.GATHER and consumer != graph.root
        count = EXECUTOR_COUNT if is_inner and self.has_standby_executors else 1
        return list(islice(self._plan.iterate_executors(consumer), count))

    def publish_output(self, job: Job) -> None:
        if job.output is None:
            return
        subscribers, job.subscribers = job.subscribers, {}
        for (peer, edge), subscription in subscribers.items():
            key = (peer, edge, subscription)
            if peer == self._index:
                self._deliver_locally(edge, job.output)
            # A request can cross the output in transit, so an early repeat is ignored.
            elif key not in self._queued_pages and self._request.is_due(
                peer, key, self._timing.ping_timeout_seconds
            ):
                job.transfers.add((peer, edge))
                self._queued_pages.add(key)
                self._work.submit_steps(self._send_page(job, *key))

    def _send_page(
        self, job: Job, peer: int, edge: Edge, subscription: Subscription
    ) -> Steps[None]:
        self._queued_pages.remove((peer, edge, subscription))
        if job.output is None:  # a new height has voided it
            return
        page = select_page(job.output, edge, subscription.row_offset)
        if page.tally is None or page.tally.stop == edge.stop:
            job.transfers.discard((peer, edge))
        heights = (self._store.current_height, self._epoch.height)
        result = encode_output(page, edge, heights, self._codec)
        fields = {
            "batch_checksum": self._plan.batch_checksum,
            "is_speculative": self._is_speculative,
        }
        self._outbox.send_message(peer, replace(result, **fields))
        if self._plan.is_current:
            self._outbox.send_trailer(peer)
        yield 0 if page.tally is None else estimate_codec_nanoseconds(page.tally.entry_count)
