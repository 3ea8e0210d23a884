"""A simulated device: its disk, and the process that drives its `Peer` on a single core."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Any

from tallynet.protocol.driver import PeerDriver
from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.genesis import Member
from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.peer import Peer
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.simulation.frames import Frame
from tallynet.simulation.scenario import Scenario
from tallynet.simulation.scheduler import Clock, Scheduler
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

# The CPU time of the runtime's work, which the simulation does not run. See journal/scale.md.
WAKE_UP_SECONDS = 40e-6
FRAME_SECONDS = 25e-6  # for the sender, and again for the receiver
COMMIT_SECONDS = 400e-6

_MAX_IMMEDIATE_TIMEOUT_COUNT = 200


@dataclass
class Hooks:
    """The listeners for what processes do. Links, clients, checks and faults register here."""

    on_start: list[Callable[["Process"], object]] = field(default_factory=list)
    on_stop: list[Callable[["Process"], None]] = field(default_factory=list)
    on_send: list[Callable[["Process", int, list[Message]], None]] = field(default_factory=list)
    on_frame: list[Callable[["Process", int, Frame], None]] = field(default_factory=list)
    on_receive: list[Callable[["Process", int, list[Message]], None]] = field(default_factory=list)
    on_connect: list[Callable[["Process", int], None]] = field(default_factory=list)
    on_failure: list[Callable[["Process", int], None]] = field(default_factory=list)
    on_write: list[Callable[["Process", WriteBatch], None]] = field(default_factory=list)
    on_sync: list[Callable[["Process", WriteBatch], None]] = field(default_factory=list)
    on_timer_start: list[Callable[["Process"], None]] = field(default_factory=list)
    on_timeout: list[Callable[["Process"], None]] = field(default_factory=list)
    on_progress: list[Callable[["Process"], object]] = field(default_factory=list)
    on_note: list[Callable[[str], None]] = field(default_factory=list)

    def add_note(self, text: str) -> None:
        for listener in self.on_note:
            listener(text)


@dataclass(frozen=True)
class Environment:
    scenario: Scenario
    scheduler: Scheduler
    random: Random
    hooks: Hooks
    # The CPU clock for a peer's protocol code. With this default, that code takes no time.
    read_cpu_time: Callable[[int], float] = lambda _: 0.0


class Node:
    def __init__(
        self, environment: Environment, member: Member, contacts: Sequence[Member] = ()
    ) -> None:
        self.environment = environment
        self.member = member
        self.index = member.index
        self.contacts = {contact.index: contact for contact in contacts}
        self.storage = Storage()
        self.storage.apply_batch(build_initial_batch())
        self.process: Process | None = None
        self.start_count = 0
        self.cpu_seconds = 0.0
        self.is_diverged = False  # then a correct peer's message can be invalid for it
        self.disk_loss_count = 0
        self.disk_stall_end_time = 0.0

    def start_process(self) -> None:
        if self.process is None:
            self.start_count += 1
            self.process = Process(self)
            self.process.start()

    def stop_process(self, is_batch_kept: bool = False) -> None:
        """Kill the process. `is_batch_kept`: whether its outstanding batch reaches the disk."""
        if (process := self.process) is not None:
            self.process = None
            process.stop(is_batch_kept)

    def replace_storage(self, storage: Storage) -> None:
        self.stop_process()
        self.storage = storage
        self.disk_loss_count += 1


class Process(PeerDriver):
    """Runs in steps. A step handles all waiting events, and its effects start when it ends.

    An exception from `Peer` ends the run.
    """

    def __init__(self, node: Node) -> None:
        self.node = node
        self.index = node.index
        self.start_count = node.start_count
        self.is_running = self.is_active = True  # it is not active while it is paused
        self.cause: Any = None  # for a tracer: the event that frames are sent in response to
        environment = node.environment
        self._scenario = scenario = environment.scenario
        self._scheduler = environment.scheduler
        self._random = random = environment.random
        self._hooks = environment.hooks
        self._read_cpu_time = environment.read_cpu_time
        rate = 1 + random.uniform(-1, 1) * scenario.max_clock_drift
        self.clock = Clock(self._scheduler, random.choice([0, random.uniform(0, 1e6)]), rate)
        self._read_cpu_time(self.index)
        arguments = node.member, node.storage, random.getrandbits(128), self.clock.read_time()
        super().__init__(
            Peer(scenario.genesis, *arguments, scenario.timing, contacts=list(node.contacts))
        )
        self._events: list[tuple[Callable[..., object], tuple[Any, ...]]] = []
        self._is_step_pending = False
        self._idle_time = 0.0
        self._batch: WriteBatch | None = None
        self._timer_number = 0
        self._immediate_timeout_count = 0

    def start(self) -> None:
        for listener in self._hooks.on_start:
            listener(self)
        self.request_flush()

    def stop(self, is_batch_kept: bool) -> None:
        self.is_running = self.is_active = False
        if is_batch_kept:
            self._store_batch()
        for listener in self._hooks.on_stop:
            listener(self)

    def pause(self) -> None:
        self.is_active = False

    def resume(self) -> None:
        self.is_active = self.is_running
        self.request_flush()

    def shift_clock(self, seconds: float) -> None:
        self.clock.offset += seconds
        self._restart_timer()

    def can_dial(self, peer: int) -> bool:
        member = self.peer.registry.members.get(peer) or self.node.contacts.get(peer)
        return member is not None and member.accepts_inbound

    def charge_cpu(self, seconds: float) -> float:
        """Return the time at which the core has done this work."""
        now = self._scheduler.now
        seconds *= self._scenario.cpu_scale
        self.node.cpu_seconds += seconds
        self._idle_time = (self._idle_time if self._idle_time > now else now) + seconds
        return self._idle_time

    # Events

    def add_event(self, handler: Callable[..., object], *arguments: object) -> None:
        """Call `handler` with `arguments` and the peer's time, in the next step."""
        self._events.append((handler, arguments))
        self.request_flush()

    def request_flush(self) -> None:
        """Run a step as soon as the core is free."""
        if self.is_active and not self._is_step_pending:
            self._is_step_pending = True
            if (delay := self._idle_time - self._scheduler.now) > 0:
                self._scheduler.call_later(delay, self._run_step)
            else:
                self._run_step()

    def receive_frame(self, sender: int, messages: list[Message]) -> None:
        self.add_event(self._handle_messages, sender, messages)

    def report_failure(self, remote: int) -> None:
        for listener in self._hooks.on_failure:
            listener(self, remote)
        self.add_event(self.peer.handle_connection_failure, remote)

    def _handle_messages(self, sender: int, messages: list[Message], now: float) -> None:
        self.charge_cpu(FRAME_SECONDS)
        for listener in self._hooks.on_receive:
            listener(self, sender, messages)
        try:
            for message in messages:
                self.peer.handle_message(sender, message, now)
        except RemoteProtocolError:
            if not self.node.is_diverged:
                raise
            self.peer.handle_connection_failure(sender, now)  # the runtime closes the connection

    def _run_step(self) -> None:
        if self.is_active:
            events, self._events = self._events, []
            now, start_time = self.clock.read_time(), self._read_cpu_time(self.index)
            for handler, arguments in events:
                handler(*arguments, now)
            effects = self.peer.collect_effects()
            self.charge_cpu(self._read_cpu_time(self.index) - start_time + WAKE_UP_SECONDS)
            self._apply_effects(effects)
        self._is_step_pending = False
        if self._events:
            self.request_flush()

    # Effects

    def _read_time(self) -> float:
        return self.clock.read_time()

    def _report_progress(self) -> None:
        for listener in self._hooks.on_progress:
            listener(self)

    def _send_messages(self, peer: int, messages: list[Message]) -> None:
        if peer == self.index:
            raise ViolationError("driver_contract", f"peer {self.index} sends to itself")
        for listener in self._hooks.on_send:
            listener(self, peer, messages)

    def _connect_peer(self, peer: int) -> None:
        for listener in self._hooks.on_connect:
            listener(self, peer)

    def _start_timer(self, delay: float) -> None:
        self._timer_number += 1
        self._immediate_timeout_count = 0 if delay else self._immediate_timeout_count + 1
        if self._immediate_timeout_count > _MAX_IMMEDIATE_TIMEOUT_COUNT:
            raise ViolationError("busy_loop", f"the deadline of peer {self.index} does not advance")
        for listener in self._hooks.on_timer_start:
            listener(self)
        self._scheduler.call_later(delay / self.clock.rate, self._handle_timer, self._timer_number)

    def _handle_timer(self, timer_number: int) -> None:
        if timer_number == self._timer_number and self.is_running and self._check_timer():
            for listener in self._hooks.on_timeout:
                listener(self)
            self.add_event(self.peer.handle_timeout)

    def _start_write(self, batch: WriteBatch) -> None:
        if self._batch is not None:
            raise ViolationError("driver_contract", f"peer {self.index} has 2 outstanding batches")
        self._batch = batch
        for listener in self._hooks.on_write:
            listener(self, batch)
        scenario = self._scenario
        delay = self._random.uniform(scenario.min_sync_seconds, scenario.max_sync_seconds)
        delay += self.charge_cpu(COMMIT_SECONDS) - self._scheduler.now
        self._scheduler.call_later(delay, self._finish_write)

    def _finish_write(self) -> None:
        if not self.is_running:
            return
        if self.node.disk_stall_end_time > self._scheduler.now:
            self._scheduler.call_later(0.5, self._finish_write)
        else:
            self._store_batch()
            self.add_event(self.peer.handle_write_done)

    def _store_batch(self) -> None:
        batch, self._batch = self._batch, None
        if batch is not None:
            self.node.storage.apply_batch(batch)
            for listener in self._hooks.on_sync:
                listener(self, batch)
