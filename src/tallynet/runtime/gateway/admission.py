"""The peer's side of a gateway: it admits connections and requests, and passes them on.

All connections of an address meet here, so its limits hold however many workers serve them. Those
for connections apply before the TLS handshake.

Refused phones return, so a refusal must cost the peer's loop almost nothing. While the peer is
overloaded, workers answer new connections by themselves. While those are behind too, connections
wait in the kernel.
"""

import asyncio
import itertools
import socket
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from functools import cached_property, partial
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.protocol.roles.gateway.presence import UPLOAD_NOTICE_ROUTE
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.protocol.roles.gateway.routes import ROUTES
from tallynet.runtime.fair_share import find_largest_client, get_address_group
from tallynet.runtime.gateway.channel import (
    BodyLimit,
    Channel,
    ConnectionOrder,
    EvictionOrder,
    PhoneAnswer,
    PhoneRequest,
)
from tallynet.runtime.gateway.worker_pool import WorkerPool

if TYPE_CHECKING:
    from prometheus_client import Histogram

MAX_CONNECTION_COUNT = 4_096
# The last connections are for addresses that have few, while the workers evict others.
RESERVED_FRACTION, SMALL_ADDRESS_FRACTION = 1 / 32, 1 / 256
EVICTION_INTERVAL_SECONDS = 0.25  # workers report closures after 0.2 s
# Of answers that one worker has not read. Beyond it, only small ones are passed on.
MAX_UNSENT_BYTES, SMALL_ANSWER_BYTES = 128 * 2**20, 2**14
MAX_QUEUED_COUNT = 256  # of the requests that wait for the peer
ADDRESS_BURST_SECONDS = 10
ACCEPT_RETRY_SECONDS = 0.05
# `Retry-After` grows until the refused phones return at this rate a second, but only to its limit.
RETURN_RATE, MAX_RETRY_AFTER_SECONDS = 100, 10
# Of connections, and of requests. The peer's pings and its log wait for each iteration of its loop.
ITEMS_PER_ITERATION = 16

SubmitRequest = Callable[[str, Mapping[str, str], bytes, Callable[[Answer], None]], None]


class _QueuedRequest(NamedTuple):
    group: str
    request: PhoneRequest
    send_answer: Callable[[Answer], None]


class Admission:
    """Create it in the peer's event loop."""

    def __init__(
        self,
        peer_directory: Path,
        submit_request: SubmitRequest,
        request_rate: int,
        get_max_body_bytes: Callable[[], int],
        is_overloaded: Callable[[], bool],
        get_state_version: Callable[[], int],
    ) -> None:
        """An address may connect at twice its `request_rate` a second, so it first gets 429."""
        self.pool = WorkerPool(peer_directory, self)
        self._loop = asyncio.get_running_loop()
        self._submit_request = submit_request
        self._get_max_body_bytes = get_max_body_bytes
        self._is_overloaded = is_overloaded
        self._get_state_version = get_state_version
        self._retry_time = 0.0  # for the last refused connection
        burst = ADDRESS_BURST_SECONDS * request_rate
        self._request_limiter = RateLimiter("requests of an address", request_rate, burst)
        self._connection_limiter = RateLimiter("connections", 2 * request_rate, 2 * burst)
        self._max_address_count = burst
        self._address_counts: Counter[str] = Counter()
        self._connection_ids = itertools.count()
        self._groups: dict[int, str] = {}  # by connection id
        self._prepaid_ids: set[int] = set()  # of those whose first request has its token
        self._queue: deque[_QueuedRequest] = deque()
        self._max_body_bytes = 0  # as the workers know it
        self._eviction_times = [0.0, 0.0]  # the earliest next ones, by `is_small`
        self._listeners: set[socket.socket] = set()

    @cached_property
    def durations(self) -> "Histogram":
        from prometheus_client import Histogram

        return Histogram(
            "tallynet_gateway_request_seconds",
            "Requests of phones, from their headers to their answers.",
            ("route", "status"),
            registry=None,
            buckets=(0.01, 0.1, 0.5, 1, 2, 3, 5, 10, 30),
        )

    def add_listener(self, listener: socket.socket) -> None:
        """`listener` does not block. The caller closes it, after `close`."""
        self._listeners.add(listener)
        self._resume_listener(listener)

    def close(self) -> None:
        while self._listeners:
            self._loop.remove_reader(self._listeners.pop().fileno())
        self._queue.clear()
        self.pool.close()

    def accept_connection(self, connection: socket.socket) -> bool:
        """Return False if it is closed because this server has no capacity for any connection."""
        with connection:
            try:
                group = get_address_group(connection.getpeername()[0])
                if self._address_counts[group] >= self._max_address_count:
                    return True
                self._connection_limiter.take_token(group, time.monotonic())
            except (OSError, RefusalError):  # the first if it has been reset
                return True
            if not self._reserve_connection(group):
                return len(self._groups) < MAX_CONNECTION_COUNT
            is_refused = self._is_refusing()
            delay = self._reserve_retry_delay() if is_refused else 0
            version = 0 if is_refused else self._permit_cached_answer(group)
            order = ConnectionOrder(
                next(self._connection_ids),
                self._get_max_body_bytes(),
                delay,
                version,
                time.monotonic(),
                hash(group),
            )
            if is_passed := self.pool.pass_connection(connection, order):
                self._groups[order.connection_id] = group
                self._address_counts[group] += 1
                if version:
                    self._prepaid_ids.add(order.connection_id)
            return is_passed

    def update_body_limit(self) -> None:
        """Call it after each decision, which can announce a larger task."""
        if self._groups and (limit := self._get_max_body_bytes()) != self._max_body_bytes:
            self._max_body_bytes = limit
            self.pool.broadcast_message(BodyLimit(limit))

    def handle_closure(self, connection_id: int) -> None:
        self._prepaid_ids.discard(connection_id)
        self._address_counts[group := self._groups.pop(connection_id)] -= 1
        if not self._address_counts[group]:
            del self._address_counts[group]

    def handle_request(self, channel: Channel, request: PhoneRequest) -> None:
        send_answer = partial(self._send_answer, channel, request._replace(body=b""))
        try:
            if (group := self._groups.get(request.connection_id)) is None:
                raise RefusalError("timeout", "the connection has been closed")
            is_prepaid = request.is_first and request.connection_id in self._prepaid_ids
            if not (is_prepaid or request.route == UPLOAD_NOTICE_ROUTE):
                self._request_limiter.take_token(group, time.monotonic())
        except RefusalError as error:
            send_answer(error.answer)
            return
        if not self._queue:
            self._loop.call_soon(self._submit_requests)
        self._queue.append(_QueuedRequest(group, request, send_answer))
        if len(self._queue) > MAX_QUEUED_COUNT:
            self._refuse_queued_request()

    def record_duration(self, route: str, status_code: int, seconds: float) -> None:
        self.durations.labels(route if route in ROUTES else "other", status_code).observe(seconds)

    def _reserve_connection(self, group: str) -> bool:
        free_count = MAX_CONNECTION_COUNT - len(self._groups)
        if free_count > RESERVED_FRACTION * MAX_CONNECTION_COUNT:
            return True
        is_small = self._address_counts[group] < SMALL_ADDRESS_FRACTION * MAX_CONNECTION_COUNT
        if (now := time.monotonic()) >= self._eviction_times[is_small]:
            self._eviction_times[is_small] = now + EVICTION_INTERVAL_SECONDS
            self.pool.broadcast_message(EvictionOrder(hash(group)))
        return is_small and free_count > 0

    def _refuse_queued_request(self) -> None:
        """Refuse the newest one of the address that has the most."""
        groups = [item.group for item in reversed(self._queue)]
        index = -1 - groups.index(find_largest_client(groups))
        send_answer = self._queue[index].send_answer
        del self._queue[index]
        send_answer(RefusalError("overloaded", f"{MAX_QUEUED_COUNT} requests are queued").answer)

    def _is_refusing(self) -> bool:
        return 2 * len(self._queue) > MAX_QUEUED_COUNT or self._is_overloaded()

    def _permit_cached_answer(self, group: str) -> int:
        """Return the `state_version` of a new connection."""
        try:
            if version := self._get_state_version():
                self._request_limiter.take_token(group, time.monotonic())
        except RefusalError:
            return 0
        return version

    def _reserve_retry_delay(self) -> int:
        now = time.monotonic()
        delay = max(self._retry_time + 1 / RETURN_RATE - now, DEFAULT_TIMING.retry_delay_seconds)
        delay = min(delay, MAX_RETRY_AFTER_SECONDS)
        self._retry_time = now + delay
        return round(delay)

    def _submit_requests(self) -> None:
        for _ in range(min(len(self._queue), ITEMS_PER_ITERATION)):
            group, request, send_answer = self._queue.popleft()
            parameters = {**request.query, "address": group}
            self._submit_request(request.route, parameters, request.body, send_answer)
        if self._queue:
            self._loop.call_soon(self._submit_requests)

    def _send_answer(self, channel: Channel, request: PhoneRequest, answer: Answer) -> None:
        if len(answer.body) > SMALL_ANSWER_BYTES and channel.unsent_bytes > MAX_UNSENT_BYTES:
            answer = RefusalError("overloaded", "too many answers are being sent").answer
        if answer.status_code == HTTPStatus.SERVICE_UNAVAILABLE and self._is_refusing():
            # Its connection was admitted before the overload, and returns with the refused ones.
            delay = max(answer.retry_after_seconds or 0, self._reserve_retry_delay())
            answer = answer._replace(retry_after_seconds=delay)
        channel.send_message(PhoneAnswer(request.request_id, answer), len(answer.body))
        if request.route != UPLOAD_NOTICE_ROUTE:
            seconds = time.monotonic() - request.start_time
            self.record_duration(request.route, answer.status_code, seconds)

    def _resume_listener(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._loop.add_reader(listener.fileno(), self._accept_connections, listener)

    def _accept_connections(self, listener: socket.socket) -> None:
        for _ in range(ITEMS_PER_ITERATION):
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                return
            except OSError:  # such as too many open files
                break
            if not self.accept_connection(connection):
                break
        else:
            return
        self._loop.remove_reader(listener.fileno())
        self._loop.call_later(ACCEPT_RETRY_SECONDS, self._resume_listener, listener)
