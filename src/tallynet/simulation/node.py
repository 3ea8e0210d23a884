"""A simulated device: its disk, and the process that drives its `Peer`."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from random import Random

from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.genesis import Member
from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.peer import Peer
from tallynet.simulation.scenario import Scenario
from tallynet.simulation.scheduler import Clock, Scheduler
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

TIMER_RESOLUTION_SECONDS = 0.001
_MAX_IMMEDIATE_TIMEOUT_COUNT = 200


@dataclass
class Hooks:
    """The listeners for what processes do. Links, clients, checks and faults register here."""

    on_start: list[Callable[["Process"], object]] = field(default_factory=list)
    on_stop: list[Callable[["Process"], None]] = field(default_factory=list)
    on_send: list[Callable[["Process", int, list[Message]], None]] = field(default_factory=list)
    on_receive: list[Callable[["Process", int, list[Message]], None]] = field(default_factory=list)
    on_connect: list[Callable[["Process", int], None]] = field(default_factory=list)
    on_write: list[Callable[["Process", WriteBatch], None]] = field(default_factory=list)
    on_sync: list[Callable[["Process", WriteBatch], None]] = field(default_factory=list)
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


class Node:
    def __init__(self, environment: Environment, member: Member) -> None:
        self.environment = environment
        self.member = member
        self.index = member.index
        self.storage = Storage()
        self.storage.apply_batch(build_initial_batch())
        self.process: Process | None = None
        self.start_count = 0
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


class Process:
    """The counterpart of the runtime's driver. An exception from `Peer` ends the run."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.index = node.index
        self.start_count = node.start_count
        self._scenario = scenario = node.environment.scenario
        self._scheduler = node.environment.scheduler
        self._random = random = node.environment.random
        self._hooks = node.environment.hooks
        rate = 1 + random.uniform(-1, 1) * scenario.max_clock_drift
        self.clock = Clock(self._scheduler, random.choice([0, random.uniform(0, 1e6)]), rate)
        seed, now = random.getrandbits(128), self.clock.read_time()
        self.peer = Peer(scenario.genesis, node.member, node.storage, seed, now, scenario.timing)
        self.is_running = True
        self._backlog: list[Callable[[], None]] | None = None  # a list while the process is paused
        self._batch: WriteBatch | None = None
        self._is_flush_scheduled = False
        self._deadline = self._timer_deadline = inf
        self._timer_number = 0
        self._immediate_timeout_count = 0

    @property
    def is_active(self) -> bool:
        return self.is_running and self._backlog is None

    def start(self) -> None:
        for listener in self._hooks.on_start:
            listener(self)
        self.request_flush()

    def stop(self, is_batch_kept: bool) -> None:
        self.is_running = False
        if is_batch_kept:
            self._store_batch()
        for listener in self._hooks.on_stop:
            listener(self)

    def pause(self) -> None:
        self._backlog = self._backlog or []

    def resume(self) -> None:
        backlog, self._backlog = self._backlog or [], None
        for event in backlog:
            event()

    def shift_clock(self, seconds: float) -> None:
        self.clock.offset += seconds
        self._start_timer()

    def receive_frame(self, sender: int, messages: list[Message]) -> None:
        if not self.is_active:
            return self._defer_event(partial(self.receive_frame, sender, messages))
        for listener in self._hooks.on_receive:
            listener(self, sender, messages)
        now = self.clock.read_time()
        for message in messages:
            self.peer.handle_message(sender, message, now)
        return self.request_flush()

    def report_failure(self, remote: int) -> None:
        if not self.is_active:
            return self._defer_event(partial(self.report_failure, remote))
        self.peer.handle_connection_failure(remote, self.clock.read_time())
        return self.request_flush()

    def request_flush(self) -> None:
        if not (max_delay := self._scenario.max_flush_delay_seconds):
            self._flush_effects()
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._scheduler.call_later(self._random.random() * max_delay, self._flush_effects)

    def _defer_event(self, event: Callable[[], None]) -> None:
        if self._backlog is not None:
            self._backlog.append(event)

    def _flush_effects(self) -> None:
        if not self.is_active:
            return self._defer_event(self._flush_effects)
        self._is_flush_scheduled = False
        effects, hooks = self.peer.collect_effects(), self._hooks
        if effects.write_batch is not None:
            self._start_write(effects.write_batch)
        if effects.has_progress:
            for progress_listener in hooks.on_progress:
                progress_listener(self)
        frames: dict[int, list[Message]] = {}
        for destination, message in effects.messages:
            frames.setdefault(destination, []).append(message)
        if self.index in frames:
            raise ViolationError("driver_contract", f"peer {self.index} sends to itself")
        for destination, messages in frames.items():
            for send_listener in hooks.on_send:
                send_listener(self, destination, messages)
        for destination in effects.connections:
            for connect_listener in hooks.on_connect:
                connect_listener(self, destination)
        self._deadline = effects.deadline
        if self._deadline < self._timer_deadline:  # a timer that is too early restarts itself
            self._start_timer()
        return None

    def _start_timer(self) -> None:
        self._timer_number += 1
        self._timer_deadline = self._deadline
        delay = self.clock.compute_delay(self._deadline)
        self._immediate_timeout_count = 0 if delay else self._immediate_timeout_count + 1
        if self._immediate_timeout_count > _MAX_IMMEDIATE_TIMEOUT_COUNT:
            raise ViolationError("busy_loop", f"the deadline of peer {self.index} does not advance")
        delay += TIMER_RESOLUTION_SECONDS
        self._scheduler.call_later(delay, self._handle_timer, self._timer_number)

    def _handle_timer(self, timer_number: int) -> None:
        if timer_number != self._timer_number:
            return
        if not self.is_active:
            self._defer_event(partial(self._handle_timer, timer_number))
        elif (now := self.clock.read_time()) < self._deadline:
            self._start_timer()
        else:
            self._deadline = self._timer_deadline = inf
            self.peer.handle_timeout(now)
            self.request_flush()

    def _start_write(self, batch: WriteBatch) -> None:
        if self._batch is not None:
            raise ViolationError("driver_contract", f"peer {self.index} has 2 outstanding batches")
        self._batch = batch
        for listener in self._hooks.on_write:
            listener(self, batch)
        delay = self._random.random() * self._scenario.max_sync_seconds
        self._scheduler.call_later(delay, self._finish_write)

    def _finish_write(self) -> None:
        if not self.is_running:
            return
        if self.node.disk_stall_end_time > self._scheduler.now:
            self._scheduler.call_later(0.5, self._finish_write)
        elif not self.is_active:
            self._defer_event(self._finish_write)
        else:
            self._store_batch()
            self.peer.handle_write_done(self.clock.read_time())
            self.request_flush()

    def _store_batch(self) -> None:
        batch, self._batch = self._batch, None
        if batch is not None:
            self.node.storage.apply_batch(batch)
            for listener in self._hooks.on_sync:
                listener(self, batch)
