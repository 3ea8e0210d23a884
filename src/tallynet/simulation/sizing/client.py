"""The application on one device of a sized fleet: it votes, and waits for the labels."""

from collections.abc import Callable
from dataclasses import dataclass

from tallynet.protocol.interface import VoteState
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.node import Node, Process
from tallynet.simulation.sizing.trace import Step, Tracer
from tallynet.tally.vector import Vector

HTTP_REQUEST_SECONDS = 1e-3  # of CPU time
POLL_INTERVAL_SECONDS = 10.0  # the HTTP API repeats a waiting request at this interval
_FINAL_VOTE_STATES = (VoteState.ACKNOWLEDGED, VoteState.ROUND_CLOSED, VoteState.ALREADY_VOTED)


@dataclass(slots=True, eq=False)
class ClientRound:
    """What a client submits and observes in one round."""

    round_number: int
    vote: Vote
    submit_time: float
    is_submitting: bool = False
    acknowledged_attempt: int | None = None
    acknowledgement_time: float | None = None
    labels_time: float | None = None
    labels: Vector | None = None
    labels_step: Step | None = None


class Client:
    def __init__(
        self, node: Node, tracer: Tracer | None, on_answer: Callable[[int, ClientRound], None]
    ) -> None:
        self._node = node
        self._scheduler = node.environment.scheduler
        self._tracer = tracer
        self._on_answer = on_answer
        self._requests: list[ClientRound] = []
        self._is_poll_scheduled = False

    def start_round(self, request: ClientRound) -> None:
        """Wait for the labels from now on, and submit the vote at its time."""
        self._requests.append(request)
        delay = request.submit_time - self._scheduler.now
        self._scheduler.call_later(delay, self._submit_vote, request)

    def request_poll(self) -> None:
        if self._requests and (process := self._node.process) is not None:
            process.add_event(self._poll_requests, process)

    def _submit_vote(self, request: ClientRound) -> None:
        request.is_submitting = True
        if (process := self._node.process) is not None:
            process.charge_cpu(HTTP_REQUEST_SECONDS)
            self._record_step(process, "submit", None)
        self.request_poll()

    def _poll_requests(self, process: Process, now: float) -> None:
        for request in self._requests:
            if request.is_submitting:
                self._poll_vote(process, request, now)
            if process.peer.last_final_round < request.round_number:
                continue
            if (labels := process.peer.requests.read_labels(request.round_number, now)) is not None:
                request.labels = labels.vector
                request.labels_time = process.charge_cpu(HTTP_REQUEST_SECONDS)
                request.labels_step = self._record_step(process, "labels", process.cause)
        self._requests = [request for request in self._requests if request.labels is None]
        if self._requests and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._scheduler.call_later(POLL_INTERVAL_SECONDS, self._repeat_poll)

    def _poll_vote(self, process: Process, request: ClientRound, now: float) -> None:
        result = process.peer.requests.submit_vote(request.round_number, request.vote, now)
        if result.state in _FINAL_VOTE_STATES:
            request.is_submitting = False
            if result.state is VoteState.ACKNOWLEDGED:
                request.acknowledgement_time = self._scheduler.now
                request.acknowledged_attempt = result.attempt
            self._record_step(process, result.state.value, process.cause)
            self._scheduler.call_later(0, self._on_answer, process.index, request)

    def _repeat_poll(self) -> None:
        self._is_poll_scheduled = False
        self.request_poll()

    def _record_step(self, process: Process, text: str, cause: Step | None) -> Step | None:
        return self._tracer.record_step(process, text, cause) if self._tracer else None
