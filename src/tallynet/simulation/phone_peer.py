"""Runs the code of a running phone in a simulated process, in the place of its `Peer`.

Its HTTPS requests and their answers travel as frames, so every fault of a link applies to them.
What it passes through from a gateway's HTTP API, it reads from that gateway's peer directly.
"""

import contextlib
import heapq
import itertools
import math
import pickle
import types
from collections import Counter
from collections.abc import Callable, Coroutine, Generator
from random import Random
from typing import Any

import msgspec

from tallynet.phone.directory import Credentials
from tallynet.phone.interface import FinalLabels, LabelStore
from tallynet.phone.platform import HttpRequest, ServerError
from tallynet.phone.running_phone import RunningPhone
from tallynet.phone.state import PhoneState
from tallynet.phone.status import adapt_status, build_offline_status
from tallynet.phone.transport import parse_error
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.genesis import Genesis, Member
from tallynet.protocol.interface import (
    Effects,
    Key,
    RoundRecord,
    Status,
    Table,
    VoteResult,
    WriteBatch,
)
from tallynet.protocol.messages.base import Message
from tallynet.protocol.peer import Peer
from tallynet.protocol.records.registry import build_registry
from tallynet.protocol.records.server_lists import extend_lists
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.frames import PhoneAnswer, PhoneRequest
from tallynet.simulation.server_lists import derive_simulated_key, parse_server_url
from tallynet.simulation.storage import Storage
from tallynet.tally.labels import Labels
from tallynet.voter_protocol.statements import ServerList, Task, Ticket

_STATE_KEY = Key(Table.IDENTITY, 0, b"phone")
_Task = Coroutine[Any, Any, None]


def read_phone_state(storage: Storage) -> PhoneState | None:
    row = storage.read_row(_STATE_KEY)
    return None if row is None else msgspec.msgpack.decode(row, type=PhoneState)


def write_phone_state(storage: Storage, state: PhoneState) -> None:
    storage.apply_batch(WriteBatch({_STATE_KEY: msgspec.msgpack.encode(state)}, {}))


class _StoredLabels(LabelStore):
    def __init__(self, write_batch: Callable[[WriteBatch], None], storage: Storage) -> None:
        self._write_batch, self._storage = write_batch, storage

    def accept_labels(self, labels: FinalLabels) -> None:
        row = pickle.dumps(labels)
        self._write_batch(WriteBatch({Key(Table.LABELS, labels.round_number): row}, {}))

    def discard_rounds(self, first_round: int) -> None:
        self._write_batch(WriteBatch({}, {}, {Table.LABELS: first_round}))

    def read_labels(self, round_number: int) -> FinalLabels | None:
        row = self._storage.read_row(Key(Table.LABELS, round_number))
        return None if row is None else pickle.loads(row)


@types.coroutine
def _suspend_task(wait_id: int) -> Generator[int, PhoneAnswer | None, PhoneAnswer | None]:
    return (yield wait_id)


class PhonePeer:
    """It has the methods of `Peer` and of `ClientRequests` that a simulation calls on a phone."""

    def __init__(
        self,
        genesis: Genesis,
        member: Member,
        storage: Storage,
        seed: int,
        now: float,
        newest_list: ServerList,
        find_peer: Callable[[int], Peer | None],
        report_write: Callable[[], None],
    ) -> None:
        """`find_peer` returns that of a server, if this phone reaches it."""
        self.random = Random(seed)
        self.registry = build_registry(genesis)
        self.marks = Counter[Mark]()
        self.requests = self
        self._genesis, self._storage, self._now = genesis, storage, now
        self._find_peer, self._report_write = find_peer, report_write
        self._messages: list[tuple[int, Message]] = []
        self._has_progress = False
        self._wait_ids = itertools.count(self.random.getrandbits(48))
        self._tasks: dict[int, _Task] = {}  # by the id of their wait
        self._servers: dict[int, int] = {}  # likewise: the recipient of the request
        self._deadlines: list[tuple[float, int]] = []
        key, settings = derive_simulated_key(member.index), genesis.settings
        authorization = msgspec.msgpack.encode(member) if member.signature else b""
        ticket = Ticket(newest_list.network_id, member.index, key.public_key, authorization)
        task = Task(settings.probe_count, settings.class_count, settings.task_digest)
        state = read_phone_state(storage) or PhoneState(
            server_list=extend_lists((), [genesis.server_list])[0].content, voter=member.index
        )
        credentials = Credentials(key, ticket.encode_record(), newest_list, task)
        labels = _StoredLabels(storage.apply_batch, storage)
        self.phone = RunningPhone(self, credentials, state, labels)
        self.phone.start_tasks()

    # The phone's platform

    def read_time(self) -> float:
        return self._now

    async def sleep(self, seconds: float) -> None:
        await _suspend_task(self._create_wait(seconds))

    async def send_request(self, request: HttpRequest) -> tuple[int, bytes]:
        wait_id = self._create_wait(min(request.timeout_seconds, request.socket_timeout_seconds))
        server = self._servers[wait_id] = parse_server_url(request.url)
        route = f"{'GET' if request.body is None else 'PUT'} /v1/{request.route}"
        query = {name: str(value) for name, value in request.query.items()}
        query["authorization"] = request.authorization
        self._messages.append((server, PhoneRequest(0, wait_id, route, query, request.body or b"")))
        if (answer := await _suspend_task(wait_id)) is None:
            raise ServerError("no_answer", "the connection has failed or timed out")
        if answer.status_code >= 400:
            raise parse_error(answer.status_code, answer.body, str(answer.retry_after_seconds))
        return answer.status_code, answer.body

    def leave_server(self, url: str) -> None:
        """Each simulated server has its own URL."""

    async def register_signing_key(self) -> None:
        """Every simulated phone is registered with one."""

    async def fetch_server_list(self, timeout_seconds: float) -> ServerList | None:
        return None

    def write_state(self, state: PhoneState) -> None:
        write_phone_state(self._storage, state)
        self._report_write()

    def start_task(self, coroutine: _Task) -> None:
        self._tasks[self._create_wait(0)] = coroutine

    def __del__(self) -> None:
        self.close_tasks()  # the collector would otherwise warn of those that have not begun

    def notify_progress(self) -> None:
        self._has_progress = True

    def close_tasks(self) -> None:
        for task in self._tasks.values():
            task.close()

    def _create_wait(self, seconds: float) -> int:
        heapq.heappush(self._deadlines, (self._now + seconds, wait_id := next(self._wait_ids)))
        return wait_id

    def _resume_task(self, wait_id: int, answer: PhoneAnswer | None) -> None:
        self._servers.pop(wait_id, None)
        if (task := self._tasks.pop(wait_id, None)) is not None:
            with contextlib.suppress(StopIteration):
                self._tasks[task.send(answer)] = task

    # Events

    def handle_message(self, sender: int, answer: PhoneAnswer, now: float) -> None:
        self._now = now
        self._resume_task(answer.request_id, answer)

    def handle_connection_failure(self, peer: int, now: float, is_refused: bool = False) -> None:
        self._now = now
        for wait_id in [wait_id for wait_id, server in self._servers.items() if server == peer]:
            self._resume_task(wait_id, None)

    handle_reconnection = handle_connection_failure

    def handle_activity(self, peer: int, *arguments: object) -> None:
        """A socket's timeout counts from its last byte, but a simulated answer is small."""

    handle_transfer_delay = handle_activity

    def handle_timeout(self, now: float) -> None:
        self._now = now
        while self._deadlines and self._deadlines[0][0] <= now:
            self._resume_task(heapq.heappop(self._deadlines)[1], None)

    def has_effects(self, deadline: float) -> bool:
        return True

    def collect_effects(self) -> Effects:
        while self._deadlines and self._deadlines[0][1] not in self._tasks:
            heapq.heappop(self._deadlines)
        deadline = self._deadlines[0][0] if self._deadlines else math.inf
        effects = Effects(
            messages=self._messages,
            connections=[],
            write_batch=None,
            deadline=deadline,
            has_progress=self._has_progress,
            trailers=set(),
        )
        self._messages, self._has_progress = [], False
        return effects

    # The requests of its client

    @property
    def is_ready(self) -> bool:
        return self.phone.is_ready

    @property
    def last_final_round(self) -> int:
        return self.phone.state.last_final_round

    @property
    def last_decided_round(self) -> int:
        return self.phone.last_decided_round

    def get_status(self) -> Status:
        status = build_offline_status(self.phone.state.voter, self.registry, self._genesis.settings)
        peer = self._find_gateway(lambda _: True)
        return adapt_status(peer.requests.get_status() if peer else status, self.phone, bool(peer))

    def submit_vote(self, round_number: int, vote: Vote, now: float) -> VoteResult:
        self._now = now
        return self.phone.submit_vote(round_number, vote.vector, vote.digest)

    def read_labels(self, round_number: int, now: float) -> Labels | None:
        self._now, labels = now, self.phone.read_labels(round_number)
        return None if labels is None else Labels(labels.labels, labels.count_exponents)

    def can_read_record(self, round_number: int) -> bool:
        return self._find_record_source(round_number) is not None

    def get_record(self, round_number: int) -> RoundRecord | None:
        peer = self._find_record_source(round_number)
        return None if peer is None else peer.requests.get_record(round_number)

    def _find_record_source(self, round_number: int) -> Peer | None:
        is_final = round_number <= self.last_final_round
        return self._find_gateway(
            lambda peer: peer.is_ready and is_final == (round_number <= peer.last_final_round)
        )

    def list_gateways(self) -> list[int]:
        """Return the listed servers, beginning with the one that the phone uses."""
        urls = [self.phone.hints.last_url, *(s.url for s in self.phone.state.server_list.servers)]
        return list(map(parse_server_url, filter(None, urls)))

    def _find_gateway(self, is_suitable: Callable[[Peer], bool]) -> Peer | None:
        peers = filter(None, map(self._find_peer, self.list_gateways()))
        return next(filter(is_suitable, peers), None)
