"""One device: a `Peer` on a single core, with its disk and the client that votes through it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Any

from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.interface import Table, VoteState, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_frames
from tallynet.protocol.peer import Peer
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.node import TIMER_RESOLUTION_SECONDS
from tallynet.simulation.sizing import cpu
from tallynet.simulation.sizing.link import Link
from tallynet.simulation.sizing.model import FleetModel
from tallynet.simulation.sizing.transport import Transport, Wire
from tallynet.simulation.storage import Storage
from tallynet.tally.vector import Vector

# The link hints are exact and a run is short, so uplink samples and background repair are off.
TIMING = Timing(measurement_interval_seconds=0, repair_interval_seconds=inf)


@dataclass(frozen=True)
class Environment:
    model: FleetModel
    genesis: Genesis
    wire: Wire
    meter: cpu.CpuMeter
    on_acknowledgement: Callable[[], None]
    # Equal rows of different disks are stored as one object.
    shared_rows: dict[bytes, bytes] = field(default_factory=dict)


@dataclass(slots=True)
class ClientRound:
    """What a client submits and observes in one round."""

    round_number: int
    vote: Vote
    acknowledgement_time: float | None = None
    labels_time: float | None = None
    labels: Vector | None = None


class Device:
    """Runs in steps. A step handles all waiting events, and its effects start when it ends."""

    def __init__(self, environment: Environment, member: Member, link: Link, seed: int) -> None:
        self.index = environment.meter.peer = member.index
        self.transport = Transport(environment.wire, member.index, link, self)
        self.storage = Storage()
        self.storage.apply_batch(build_initial_batch())
        self.peer = Peer(environment.genesis, member, self.storage, seed, 0.0, TIMING)
        self._client_round: ClientRound | None = None
        self.cpu_seconds = 0.0
        self._environment = environment
        self._scheduler = environment.wire.scheduler
        self._events: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self._idle_time = 0.0
        self._deadline = self._timer_deadline = 0.0
        self._scheduler.call_later(0, self._handle_timer, 0.0)

    def submit_vote(self, round_number: int, vote: Vote) -> ClientRound:
        """Return the client's observations, which are filled in as the round proceeds."""
        self._client_round = ClientRound(round_number, vote)
        self._charge_cpu(cpu.HTTP_REQUEST_SECONDS)
        self._add_event(self._poll_requests)
        return self._client_round

    def resume(self) -> None:
        """Wake up after `transport.stop`, with the same process and no connections."""
        self.transport.resume()
        self._run_step()

    def receive_frame(self, sender: int, messages: list[Message]) -> None:
        self._add_event(self._handle_frame, sender, messages)

    def report_failure(self, remote: int) -> None:
        self._add_event(self.peer.handle_connection_failure, remote)

    def charge_handshake(self) -> None:
        self._charge_cpu(cpu.HANDSHAKE_SECONDS)

    def _charge_cpu(self, seconds: float) -> float:
        """Return the time at which the core has done this work."""
        seconds *= self._environment.model.cpu_scale
        self.cpu_seconds += seconds
        self._idle_time = max(self._idle_time, self._scheduler.now) + seconds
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
        meter, now = self._environment.meter, self._scheduler.now
        meter.peer, start_time = self.index, meter.read_time()
        for handler, arguments in events:
            handler(*arguments, now)
        effects = self.peer.collect_effects()
        messages_by_peer: dict[int, list[Message]] = {}
        for peer, message in effects.messages:
            messages_by_peer.setdefault(peer, []).append(message)
        encoded = [encode_frames(messages) for messages in messages_by_peer.values()]
        self._charge_cpu(meter.read_time() - start_time + cpu.WAKE_UP_SECONDS)

        for (peer, messages), frames in zip(messages_by_peer.items(), encoded, strict=True):
            for frame in frames:  # receivers share the sender's objects where that is possible
                content = messages if len(frames) == 1 else decode_messages(frame)
                send_time = self._charge_cpu(cpu.FRAME_SECONDS)
                self.transport.send_frame(peer, content, len(frame), send_time)
        for peer in effects.connections:
            self.transport.connect_peer(peer, self._idle_time)
        if effects.write_batch is not None:
            end_time = self._charge_cpu(cpu.COMMIT_SECONDS) + self._environment.model.sync_seconds
            self._scheduler.call_later(end_time - now, self._finish_write, effects.write_batch)
        self._deadline = effects.deadline
        if self._deadline < self._timer_deadline:  # a timer that is too early restarts itself
            self._start_timer()
        if effects.has_progress and self._client_round is not None:
            self._add_event(self._poll_requests)

    def _handle_frame(self, sender: int, messages: list[Message], now: float) -> None:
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
            self._start_timer()
        else:
            self._timer_deadline = inf
            self._add_event(self.peer.handle_timeout)

    def _finish_write(self, batch: WriteBatch) -> None:
        shared_rows = self._environment.shared_rows
        rows = {
            key: value if key.table is Table.FRAGMENT else shared_rows.setdefault(value, value)
            for key, value in batch.rows.items()
        }
        self.storage.apply_batch(WriteBatch(rows, batch.truncations))
        self._add_event(self.peer.handle_write_done)

    def _poll_requests(self, now: float) -> None:
        request = self._client_round
        assert request is not None
        if request.acknowledgement_time is None:
            result = self.peer.submit_vote(request.round_number, request.vote, now)
            if result.state is VoteState.ACKNOWLEDGED:
                request.acknowledgement_time = now
                self._scheduler.call_later(0, self._environment.on_acknowledgement)
        if request.labels is None and self.peer.last_final_round >= request.round_number:
            request.labels = self.peer.read_labels(request.round_number, now)
            if request.labels is not None:
                request.labels_time = self._charge_cpu(cpu.HTTP_REQUEST_SECONDS)
