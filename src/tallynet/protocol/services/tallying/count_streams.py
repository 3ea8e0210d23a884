"""This peer's ends of the streams of the current height; see count_stream.py."""

from collections.abc import Callable

from tallynet.protocol.chain.tally_plan import TallyPlan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.tallying import CountIncrement, IncrementRequest
from tallynet.protocol.placement.task_graph import Edge, Task
from tallynet.protocol.services.tallying.count_stream import CountStream
from tallynet.protocol.services.tallying.increment_buffer import IncrementBuffer, Prefix
from tallynet.protocol.services.tallying.task_output import Output
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.tallying.work_queue import WorkGroup
from tallynet.tally.accumulator import sum_tallies
from tallynet.tally.codec import VectorCodec
from tallynet.tally.steps import Steps


class CountStreams:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        plan: TallyPlan,
        store: VoteStore,
        codec: VectorCodec,
        work: WorkGroup,
        await_input: Callable[[Edge], bool],
        add_input: Callable[[Edge, Output], None],
    ) -> None:
        """`await_input` returns whether a task of this peer can use the increments of an edge."""
        self._environment = environment
        self._outbox = environment.outbox
        self._detector = detector
        self._plan = plan
        self._store = store
        self._codec = codec
        self._work = work
        self._await_input = await_input
        self._add_input = add_input
        self._senders: dict[Task, CountStream] = {}
        self.buffers: dict[Edge, IncrementBuffer] = {}  # of the incomplete inputs

    def get_sender(self, task: Task) -> CountStream:
        if task not in self._senders:
            self._senders[task] = CountStream(
                self._environment, self._detector, self._store, self._codec, self._work, task
            )
        return self._senders[task]

    def list_requested_tasks(self) -> list[Task]:
        """Return those of which a consumer awaits an answer. This peer may be their substitute."""
        return [task for task, stream in self._senders.items() if stream.has_request]

    def handle_request(self, sender: int, request: IncrementRequest) -> None:
        self.get_sender(request.edge.task).handle_request(sender, request)
        self._environment.clock.schedule_check(self._environment.clock.now)

    def handle_increment(self, sender: int, increment: CountIncrement) -> None:
        if not self._await_input(edge := increment.edge):
            return
        if (buffer := self.buffers.get(edge)) is None:
            buffer = self.buffers[edge] = IncrementBuffer(self._codec, self._plan.max_voter_count)
        if (prefix := buffer.add_increment(increment)) is None:
            if increment.vote_count:
                self._outbox.count_mark(Mark.INCREMENT_MISSED)
            self._outbox.send_message(sender, buffer.build_request(increment.height, edge))
        elif increment.is_last and prefix.tallies:
            self._work.submit_steps(self._complete_input(edge, prefix))

    def _complete_input(self, edge: Edge, prefix: Prefix) -> Steps[None]:
        tally = yield from sum_tallies(prefix.tallies)
        self._add_input(edge, Output(prefix.vote_count, prefix.checksum, tally))
