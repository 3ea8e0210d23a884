"""One device: a `Peer` on a single core, with its disk and the client that votes through it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from random import Random
from typing import Any

from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.interface import Effects, Table, VoteState, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_frames
from tallynet.protocol.messages.links import Ping, Pong
from tallynet.protocol.peer import Peer
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.node import TIMER_RESOLUTION_SECONDS
from tallynet.simulation.sizing import cpu
from tallynet.simulation.sizing.link import Link
from tallynet.simulation.sizing.milestones import Milestones
from tallynet.simulation.sizing.model import FleetModel
from tallynet.simulation.sizing.trace import Step, Tracer
from tallynet.simulation.sizing.traffic import Frame
from tallynet.simulation.sizing.transport import Transport, Wire
from tallynet.simulation.storage import Storage
from tallynet.tally.vector import Vector

POLL_INTERVAL_SECONDS = 10.0  # the HTTP API repeats a waiting request at this interval
_MAX_PRINTED_FRAME_BYTES = 200
_FINAL_VOTE_STATES = (VoteState.ACKNOWLEDGED, VoteState.ROUND_CLOSED, VoteState.ALREADY_VOTED)


@dataclass(frozen=True)
class Environment:
    model: FleetModel
    genesis: Genesis
    wire: Wire
    meter: cpu.CpuMeter
    on_answer: Callable[[int, "ClientRound"], None]
    tracer: Tracer | None
    milestones: Milestones = field(default_factory=Milestones)
    # Equal rows of different disks are stored as one object.
    shared_rows: dict[bytes, bytes] = field(default_factory=dict)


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


class Device:
    """Runs in steps. A step handles all waiting events, and its effects start when it ends."""

    def __init__(self, environment: Environment, member: Member, link: Link, seed: int) -> None:
        self.index = member.index
        self.transport = Transport(environment.wire, self.index, link, self, member.accepts_inbound)
        self.storage = Storage()
        self.storage.apply_batch(build_initial_batch())
        self.cpu_seconds = 0.0
        self._environment = environment
        self._member = member
        self._random = Random(seed)
        self._scheduler = environment.wire.scheduler
        self._tracer = environment.tracer
        self._requests: list[ClientRound] = []
        self._is_poll_scheduled = False
        self._idle_time = 0.0
        self._broken_connections: list[int] = []
        # For the trace: the last event, the last but for pings and timers, and the timer's cause.
        self._step: Step | None = None
        self._work_step: Step | None = None
        self._timer_step: Step | None = None
        self.start_process()

    def start_process(self) -> None:
        """Start a new process on the same disk. A write that was outstanding is lost."""
        environment, seed = self._environment, self._random.getrandbits(128)
        environment.meter.peer = self.index
        self.peer = Peer(environment.genesis, self._member, self.storage, seed, self._scheduler.now)
        self._events: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self._batch: WriteBatch | None = None
        self._deadline = self._scheduler.now
        self.transport.start()
        self._record_step("start", None)
        self._start_timer()

    def stop_process(self, is_silent: bool) -> None:
        """`start_process` then makes this a restart, and `resume_process` a sleep."""
        self._broken_connections = self.transport.stop(is_silent)
        self._record_step("stop", None)

    def resume_process(self) -> None:
        self.transport.start()
        self._run_step()
        for remote in self._broken_connections:
            self.report_failure(remote)

    def start_round(self, request: ClientRound) -> None:
        """Wait for the labels from now on, and submit the vote at its time."""
        self._requests.append(request)
        delay = request.submit_time - self._scheduler.now
        self._scheduler.call_later(delay, self._submit_vote, request)

    def receive_frame(self, sender: int, frame: Frame) -> None:
        if self._tracer is not None:
            self._record_frame(sender, frame)
        self._add_event(self._handle_messages, sender, frame.messages)

    def report_failure(self, remote: int) -> None:
        self._record_step(f"connection to {remote} fails", self._step)
        self._add_event(self.peer.handle_connection_failure, remote)

    def report_activity(self, remote: int) -> None:
        self._add_event(self.peer.handle_message, remote, Pong(0))

    def charge_handshake(self) -> None:
        self._charge_cpu(cpu.HANDSHAKE_SECONDS)

    def _charge_cpu(self, seconds: float) -> float:
        """Return the time at which the core has done this work."""
        now = self._scheduler.now
        seconds *= self._environment.model.cpu_scale
        self.cpu_seconds += seconds
        self._idle_time = (self._idle_time if self._idle_time > now else now) + seconds
        return self._idle_time

    def _add_event(self, handler: Callable[..., None], *arguments: object) -> None:
        """Call `handler` with `arguments` and the time, in the next step."""
        self._events.append((handler, arguments))
        if len(self._events) > 1:
            return
        if (delay := self._idle_time - self._scheduler.now) > 0:
            self._scheduler.call_later(delay, self._run_step)
        else:
            self._run_step()

    def _run_step(self) -> None:
        if not (self._events and self.transport.is_running):
            return
        events, self._events = self._events, []
        environment, now = self._environment, self._scheduler.now
        meter, is_timed = environment.meter, environment.model.cpu_scale > 0
        meter.peer, start_time = self.index, meter.read_time() if is_timed else 0.0
        for handler, arguments in events:
            handler(*arguments, now)
        effects = self.peer.collect_effects()
        messages_by_peer: dict[int, list[Message]] = {}
        for peer, message in effects.messages:
            messages_by_peer.setdefault(peer, []).append(message)
        encoded = [encode_frames(messages) for messages in messages_by_peer.values()]
        seconds = meter.read_time() - start_time if is_timed else 0.0
        self._charge_cpu(seconds + cpu.WAKE_UP_SECONDS)
        environment.milestones.observe_step(self.index, self.peer, effects.messages, now)

        for (peer, messages), frames in zip(messages_by_peer.items(), encoded, strict=True):
            for data in frames:  # receivers share the sender's objects where that is possible
                content = messages if len(frames) == 1 else decode_messages(data)
                send_time = self._charge_cpu(cpu.FRAME_SECONDS)
                self.transport.send_frame(peer, Frame(content, data, send_time, self._step))
        self._apply_local_effects(effects)

    def _apply_local_effects(self, effects: Effects) -> None:
        for peer in effects.connections:
            self.transport.connect_peer(peer, self._idle_time)
        if (batch := effects.write_batch) is not None:
            self._batch = batch
            end_time = self._charge_cpu(cpu.COMMIT_SECONDS) + self._environment.model.sync_seconds
            delay = end_time - self._scheduler.now
            self._scheduler.call_later(delay, self._finish_write, batch, self._step)
        self._deadline = effects.deadline
        if self._deadline < self._timer_deadline:  # a timer that is too early restarts itself
            self._timer_step = self._step if self._step is self._work_step else None
            self._start_timer()
        if effects.has_progress and self._requests:
            self._add_event(self._poll_requests)

    def _handle_messages(self, sender: int, messages: list[Message], now: float) -> None:
        self._charge_cpu(cpu.FRAME_SECONDS)
        for message in messages:
            self.peer.handle_message(sender, message, now)

    def _start_timer(self) -> None:
        self._timer_deadline = deadline = self._deadline
        delay = deadline - self._scheduler.now
        delay = delay + TIMER_RESOLUTION_SECONDS if delay > 0 else 0
        self._scheduler.call_later(delay, self._handle_timer, deadline)

    def _handle_timer(self, deadline: float) -> None:
        if deadline != self._timer_deadline:
            return
        if self._scheduler.now < self._deadline:
            self._timer_step = None
            self._start_timer()
        else:
            self._timer_deadline = inf
            self._record_step("timer", self._timer_step or self._work_step, is_work=False)
            self._add_event(self.peer.handle_timeout)

    def _finish_write(self, batch: WriteBatch, cause: Step | None) -> None:
        if batch is not self._batch:
            return
        shared_rows = self._environment.shared_rows
        rows = {
            key: value if key.table is Table.FRAGMENT else shared_rows.setdefault(value, value)
            for key, value in batch.rows.items()
        }
        self.storage.apply_batch(WriteBatch(rows, batch.truncations))
        self._record_step("fsync", cause)
        self._add_event(self.peer.handle_write_done)

    # The client

    def _submit_vote(self, request: ClientRound) -> None:
        request.is_submitting = True
        self._charge_cpu(cpu.HTTP_REQUEST_SECONDS)
        self._record_step("submit", None)
        self._add_event(self._poll_requests)

    def _poll_requests(self, now: float) -> None:
        for request in self._requests:
            if request.is_submitting:
                self._poll_vote(request, now)
            if request.labels is None and self.peer.last_final_round >= request.round_number:
                labels = self.peer.read_labels(request.round_number, now)
                request.labels = None if labels is None else labels.vector
                if request.labels is not None:
                    request.labels_time = self._charge_cpu(cpu.HTTP_REQUEST_SECONDS)
                    request.labels_step = self._record_step("labels", self._step)
        self._requests = [request for request in self._requests if request.labels is None]
        if self._requests and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._scheduler.call_later(POLL_INTERVAL_SECONDS, self._repeat_poll)

    def _poll_vote(self, request: ClientRound, now: float) -> None:
        result = self.peer.submit_vote(request.round_number, request.vote, now)
        if result.state in _FINAL_VOTE_STATES:
            request.is_submitting = False
            if result.state is VoteState.ACKNOWLEDGED:
                request.acknowledgement_time, request.acknowledged_attempt = now, result.attempt
            self._record_step(result.state.value, self._step)
            self._scheduler.call_later(0, self._environment.on_answer, self.index, request)

    def _repeat_poll(self) -> None:
        self._is_poll_scheduled = False
        self._add_event(self._poll_requests)

    # The trace

    def _record_step(self, text: str, cause: Step | None, is_work: bool = True) -> Step | None:
        if self._tracer is not None:
            self._step = self._tracer.record_step(self._scheduler.now, self.index, text, cause)
            if is_work:
                self._work_step = self._step
        return self._step

    def _record_frame(self, sender: int, frame: Frame) -> None:
        is_short = frame.byte_count <= _MAX_PRINTED_FRAME_BYTES
        names = [str(m) if is_short else type(m).__name__ for m in frame.messages]
        seconds = self._scheduler.now - frame.send_time
        text = f"from {sender} after {seconds:.3f} s, {frame.byte_count} B: "
        is_work = any(type(message) not in (Ping, Pong) for message in frame.messages)
        self._record_step(text + " ".join(dict.fromkeys(names)), frame.cause, is_work)
