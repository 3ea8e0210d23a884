"""A simulated device: its disk, and the process that drives its `Peer`."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, TypeVar, cast

from tallynet.protocol.chain.holder_tunnel import TUNNEL_KEY_BYTES
from tallynet.protocol.driver import PeerDriver
from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.genesis import Member
from tallynet.protocol.interface import Effects, Job, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.peer import Peer
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.server_lists import extend_lists
from tallynet.protocol.roles.gateway.answers import Answer
from tallynet.simulation import machine
from tallynet.simulation.frames import Frame, PhoneAnswer, PhoneRequest
from tallynet.simulation.phone_peer import PhonePeer
from tallynet.simulation.scenario import Scenario
from tallynet.simulation.scheduler import Clock, Scheduler
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError
from tallynet.voter_protocol.statements import ServerList

_MAX_IMMEDIATE_TIMEOUT_COUNT = 200

_Result = TypeVar("_Result")


def _raise_violation(reason: str) -> None:
    raise ViolationError("invariant", reason)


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
    on_event: list[Callable[["Process", str, Any], None]] = field(default_factory=list)
    on_timer_start: list[Callable[["Process"], None]] = field(default_factory=list)
    on_progress: list[Callable[["Process"], object]] = field(default_factory=list)
    on_answer: list[Callable[["Process", int, str], None]] = field(default_factory=list)
    on_phone_write: list[Callable[["Process"], None]] = field(default_factory=list)
    on_violation: list[Callable[[str], None]] = field(default_factory=lambda: [_raise_violation])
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
    # The CPU clock for a peer's protocol code. Without one, that code takes no time.
    read_cpu_time: Callable[[int], float] | None = None
    nodes: dict[int, "Node"] = field(default_factory=dict)
    server_lists: list[ServerList] = field(default_factory=list)  # after that of the genesis
    cut_checks: list[Callable[[int, int], bool]] = field(default_factory=list)  # of two nodes
    stall_checks: list[Callable[[int, int], bool]] = field(default_factory=list)  # the same


class Node:
    def __init__(
        self,
        environment: Environment,
        member: Member,
        host: machine.Machine,
        contacts: Sequence[Member] = (),
    ) -> None:
        self.environment = environment
        self.host = host
        self.member = member
        self.index = member.index
        self.contacts = {contact.index: contact for contact in contacts}
        self.storage = Storage()
        self.storage.apply_batch(build_initial_batch())
        self.process: Process | None = None
        self.start_count = 0
        self.cpu_seconds = 0.0
        self.is_diverged = False  # then a correct peer's message can be invalid for it
        self.has_boot_record = False  # if so, a restart finds the disk proven to be current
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

    def save_contacts(self, registry: Registry) -> None:
        """Keep the servers that have joined outside `storage`, as the runtime's `ContactWriter`."""
        members = self.contacts | {member.index: member for member in registry.table.joins}
        servers = {
            index: member
            for index, member in members.items()
            if member.is_dialable and index != self.index and index not in registry.removed
        }
        if servers.keys() - self.contacts:
            self.contacts = servers

    def run_job(self, cpu_seconds: float, on_done: Callable[[], object]) -> None:
        if cpu_seconds := cpu_seconds * self.host.cpu_scale * self.environment.scenario.cpu_scale:
            self.cpu_seconds += cpu_seconds
            self.host.run_job(cpu_seconds, on_done)
        else:
            on_done()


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
        self.trailer_peers: set[int] = set()  # of the frames that are being sent
        environment = node.environment
        self._scenario = scenario = environment.scenario
        self._scheduler = environment.scheduler
        self._random = random = environment.random
        self._hooks = environment.hooks
        self._read_cpu_time = environment.read_cpu_time
        rate = 1 + random.uniform(-1, 1) * scenario.max_clock_drift
        self.clock = Clock(self._scheduler, random.choice([0, random.uniform(0, 1e6)]), rate)
        arguments = node.member, node.storage, random.getrandbits(128), self.clock.read_time()
        self.origin, self._contacts = node.storage.origin, node.contacts
        is_gateway = scenario.genesis.server_list and node.member.is_dialable
        self.phone = self._create_phone(*arguments) if node.member.is_intermittent else None
        super().__init__(
            cast(Peer, self.phone)
            or Peer(
                scenario.genesis,
                *arguments,
                scenario.timing,
                contacts=list(self._contacts),
                origin=self.origin,
                derive_tunnel_key=lambda other: (self.index ^ other.index).to_bytes(
                    TUNNEL_KEY_BYTES
                ),
                gateway_key=derive_simulated_key(self.index) if is_gateway else None,
                is_stalled=lambda peer: any(f(self.index, peer) for f in environment.stall_checks),
            )
        )
        self._events: list[tuple[str, Any, Callable[[], object]]] = []
        self._is_busy = self._is_flush_requested = False
        # What the next step pays for.
        self._protocol_seconds, self._frame_count, self._handshake_count = 0.0, 0, 0
        self._batch: WriteBatch | None = None
        self._saved_registry: Registry | None = None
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
        if self.phone is not None:
            self.phone.close_tasks()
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
        if self.phone is not None:
            return True
        member = self.peer.registry.members.get(peer) or self._contacts.get(peer)
        return member is not None and member.is_dialable

    def call_peer(self, method: Callable[..., _Result], *arguments: object) -> _Result:
        """Call `method` with `arguments` and the peer's time. The next step pays for it."""
        if self._read_cpu_time is None:
            return method(*arguments, self.clock.read_time())
        start_time = self._read_cpu_time(self.index)
        result = method(*arguments, self.clock.read_time())
        self._protocol_seconds += self._read_cpu_time(self.index) - start_time
        return result

    def complete_step(self) -> None:
        if self.phone is None and self.peer.postponed_decision is not None:
            self.call_peer(self.peer.complete_step)
            self.request_flush()

    def find_reachable_process(self, server: int) -> "Process | None":
        environment = self.node.environment
        process, pairs = environment.nodes[server].process, (self.index, server)
        is_cut = any(check(*pairs) or check(*pairs[::-1]) for check in environment.cut_checks)
        return process if process is not None and process.is_active and not is_cut else None

    def _create_phone(self, member: Member, storage: Storage, seed: int, now: float) -> PhonePeer:
        """Its application has the newest server list, from which it takes only the addresses."""

        def find_peer(server: int) -> Peer | None:
            process = self.find_reachable_process(server)
            return None if process is None else process.peer

        def report_write() -> None:
            for listener in self._hooks.on_phone_write:
                listener(self)

        genesis, lists = self._scenario.genesis, self.node.environment.server_lists
        newest = lists[-1] if lists else extend_lists((), [genesis.server_list])[0].content
        return PhonePeer(genesis, member, storage, seed, now, newest, find_peer, report_write)

    # Events

    def add_event(self, name: str, method: Callable[..., object], *arguments: object) -> None:
        """Pass `method` and `arguments` to `call_peer` in the next step."""
        self._events.append((name, arguments, partial(self.call_peer, method, *arguments)))
        self.request_flush()

    def receive_frame(
        self, sender: int, messages: list[Message], frame: Frame | None = None
    ) -> None:
        self._frame_count += 1
        handle_frame = partial(self._handle_messages, sender, messages)
        self._events.append(("frame", (sender, frame), handle_frame))
        self._start_step()

    def report_failure(self, remote: int, is_refused: bool = False) -> None:
        handle_failure = partial(self.peer.handle_connection_failure, is_refused=is_refused)
        self.add_event("connection failure", handle_failure, remote)

    def report_handshake(self) -> None:
        self._handshake_count += 1
        self.request_flush()

    def request_flush(self) -> None:
        self._is_flush_requested = True
        self._start_step()

    def _start_step(self) -> None:
        if self._is_busy or not self.is_active or not (self._events or self._is_flush_requested):
            return
        self._is_busy = True
        events, self._events = self._events, []
        for name, arguments, handle_event in events:
            for listener in self._hooks.on_event:
                listener(self, name, arguments)
            handle_event()
        effects = None
        if self._is_flush_requested or self.peer.has_effects(self._deadline):  # as in the runtime
            self._is_flush_requested = False
            effects = self.call_peer(lambda _: self.peer.collect_effects())
            self._frame_count += len(dict(effects.messages))
        counts = (self._frame_count, self._handshake_count)
        seconds = machine.compute_step_seconds(self._protocol_seconds, *counts)
        self._protocol_seconds, self._frame_count, self._handshake_count = 0.0, 0, 0
        self.node.run_job(seconds, partial(self._finish_step, effects))

    def _finish_step(self, effects: Effects | None) -> None:
        if effects is not None and self.is_running:
            self._apply_effects(effects)
        self._is_busy = False
        self._start_step()

    def _handle_messages(self, sender: int, messages: list[Message]) -> None:
        for listener in self._hooks.on_receive:
            listener(self, sender, messages)
        try:
            for message in messages:
                if isinstance(message, PhoneRequest):
                    self._handle_phone_request(sender, message)
                else:
                    self.call_peer(self.peer.handle_message, sender, message)
        except RemoteProtocolError:
            if not self.node.is_diverged:
                raise
            self.report_failure(sender)  # the runtime closes the connection

    def _handle_phone_request(self, phone: int, request: PhoneRequest) -> None:
        def send_answer(answer: Answer) -> None:
            if self.is_running:
                self._send_messages(phone, [PhoneAnswer(0, request.request_id, *answer[:3])])

        assert self.peer.gateway is not None
        arguments = request.route, request.query, request.body, send_answer
        self.call_peer(self.peer.gateway.handle_request, *arguments)

    # Effects

    def _read_time(self) -> float:
        return self.clock.read_time()

    def _report_violation(self, reason: str) -> None:
        if not self.node.is_diverged:
            for listener in self._hooks.on_violation:
                listener(f"peer {self.index}: {reason}")

    def _report_progress(self) -> None:
        if (registry := self.peer.registry) is not self._saved_registry:
            self._saved_registry = registry
            self.node.save_contacts(registry)
        for listener in self._hooks.on_progress:
            listener(self)

    def _send_messages(self, peer: int, messages: list[Message]) -> None:
        node = self.node.environment.nodes.get(peer)
        if node and node.member.is_intermittent and type(messages[0]) is not PhoneAnswer:
            raise ViolationError("role", f"peer {self.index} sends {messages} to phone {peer}")
        if peer == self.index:
            raise ViolationError("driver_contract", f"peer {self.index} sends to itself")
        for listener in self._hooks.on_send:
            listener(self, peer, messages)

    def _schedule_trailers(self, peers: set[int]) -> None:
        self.trailer_peers = peers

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
            self.add_event("timer", self.peer.handle_timeout)

    def _start_job(self, job: Job, callback: Callable[[Any], None]) -> None:
        """Jobs take as long as fsyncs, so they end in any order, and also at a later height."""

        def finish_job() -> None:
            if self.is_running:
                is_declined = job.is_optional and self._random.random() < 0.5
                result = None if is_declined else job.compute_result()
                # A trace prints the first argument, and a callback would show memory addresses.
                self.add_event(
                    "job",
                    lambda _, now: self.peer.handle_job_result(callback, result, now),
                    job.function.__name__,
                )

        scenario = self._scenario
        delay = self._random.uniform(scenario.min_sync_seconds, scenario.max_sync_seconds)
        self._scheduler.call_later(delay, finish_job)

    def _start_write(self, batch: WriteBatch) -> None:
        if self._batch is not None:
            raise ViolationError("driver_contract", f"peer {self.index} has 2 outstanding batches")
        self._batch = batch
        for listener in self._hooks.on_write:
            listener(self, batch)
        scenario = self._scenario
        delay = self._random.uniform(scenario.min_sync_seconds, scenario.max_sync_seconds)
        start_sync = partial(self._scheduler.call_later, delay, self._finish_write)
        self.node.run_job(machine.COMMIT_SECONDS, start_sync)

    def _finish_write(self) -> None:
        if not self.is_running:
            return
        if self.node.disk_stall_end_time > self._scheduler.now:
            self._scheduler.call_later(0.5, self._finish_write)
        else:
            self._store_batch()
            self.add_event("fsync", self.peer.handle_write_done)

    def _store_batch(self) -> None:
        batch, self._batch = self._batch, None
        if batch is not None:
            self.node.storage.apply_batch(batch)
            is_current = self.node.has_boot_record
            self.node.storage.origin = DiskOrigin.CURRENT if is_current else DiskOrigin.UNVERIFIED
            for listener in self._hooks.on_sync:
                listener(self, batch)
