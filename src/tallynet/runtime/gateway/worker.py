"""A worker process: it terminates TLS and HTTP for its peer, and runs the peer's jobs.

It has no state that anybody relies on, and ends when its channel does, however the peer has ended.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.runtime.gateway.channel import (
    CONNECTION_HEADER,
    BodyLimit,
    Channel,
    ConnectionOrder,
    EvictionOrder,
    JobRequest,
    JobResult,
    PhoneAnswer,
    PhoneRequest,
    WorkerReport,
)
from tallynet.runtime.gateway.frontend import Frontend
from tallynet.runtime.gateway.request_batch import RequestBatch
from tallynet.runtime.gateway.tls import TlsAcceptor

REPORT_DELAY_SECONDS = 0.2
MAX_UNSENT_BYTES = 32 * 2**20  # of the requests that a stalled peer has not read
CONNECTIONS_PER_ITERATION = 16  # so that a burst of handshakes does not delay answers and jobs


class Worker:
    """Create it in the event loop in which it runs."""

    def __init__(
        self, peer_directory: Path, channel_socket: socket.socket, descriptors: socket.socket
    ) -> None:
        """The peer passes each accepted connection through `descriptors`."""
        self._loop = asyncio.get_running_loop()
        self._frontend = Frontend(self, TlsAcceptor(peer_directory))
        self._is_peer_closed = asyncio.Event()
        self._channel = Channel(channel_socket, self._handle_message, self._is_peer_closed.set)
        self._batch = RequestBatch(self._channel.send_message)
        self._descriptors = descriptors
        self._callbacks: dict[int, Callable[[Answer], None]] = {}  # by request id
        self._shared_objects: dict[int, object] = {}
        self._report: WorkerReport | None = None  # it is yet to be sent

    async def serve_peer(self) -> None:
        self._descriptors.setblocking(False)
        self._loop.add_reader(self._descriptors.fileno(), self._receive_connections)
        self._channel.send_message(WorkerReport(time.process_time(), [], [], []))
        try:
            await self._is_peer_closed.wait()
        finally:
            self._loop.remove_reader(self._descriptors.fileno())
            self._descriptors.close()
            self._channel.close()
            self._frontend.close_connections()

    def report_loop_exception(self, _: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """It has ended one connection."""
        self._schedule_report().errors.append(repr(context.get("exception") or context["message"]))

    def submit_request(self, request: PhoneRequest, send_answer: Callable[[Answer], None]) -> None:
        if self._channel.unsent_bytes > MAX_UNSENT_BYTES:
            raise RefusalError("overloaded", "this server does not keep up with its requests")
        self._callbacks[request.request_id] = send_answer
        self._batch.add_request(request)

    def report_own_answer(self, route: str, status_code: int, seconds: float) -> None:
        self._schedule_report().own_answers.append((route, status_code, seconds))

    def report_closure(self, connection_id: int) -> None:
        self._schedule_report().closed_ids.append(connection_id)

    def _receive_connections(self) -> None:
        for _ in range(CONNECTIONS_PER_ITERATION):
            try:
                header, descriptors, *_ = socket.recv_fds(
                    self._descriptors, CONNECTION_HEADER.size, 1
                )
            except BlockingIOError:
                return
            if not header:
                self._is_peer_closed.set()
                return
            self._accept_connection(descriptors, ConnectionOrder(*CONNECTION_HEADER.unpack(header)))

    def _accept_connection(self, descriptors: list[int], order: ConnectionOrder) -> None:
        """`descriptors` is empty if this process has too many open files."""
        self._schedule_report()
        if descriptors:
            self._frontend.accept_connection(socket.socket(fileno=descriptors[0]), order)
        else:
            self.report_closure(order.connection_id)

    def _handle_message(
        self, message: PhoneAnswer | JobRequest | BodyLimit | EvictionOrder
    ) -> None:
        if isinstance(message, JobRequest):
            self._run_job(message)
        elif isinstance(message, BodyLimit):
            self._frontend.max_body_bytes = message.max_body_bytes
        elif isinstance(message, EvictionOrder):
            self._frontend.evict_connections(message.client_id)
        else:
            self._callbacks.pop(message.request_id)(message.answer)

    def _run_job(self, job: JobRequest) -> None:
        self._shared_objects |= job.added_objects
        shared, value = [self._shared_objects[shared_id] for shared_id in job.shared_ids], None
        for shared_id in job.dropped_ids:
            del self._shared_objects[shared_id]
        try:
            value = job.function(*shared, *job.arguments)
        except Exception as error:
            self._schedule_report().errors.append(repr(error))
        self._channel.send_message(JobResult(job.job_id, value))
        self._schedule_report()

    def _schedule_report(self) -> WorkerReport:
        if self._report is None:
            self._report = WorkerReport(0.0, [], [], [])
            self._loop.call_later(REPORT_DELAY_SECONDS, self._send_report)
        return self._report

    def _send_report(self) -> None:
        assert self._report is not None
        self._channel.send_message(self._report._replace(cpu_seconds=time.process_time()))
        self._report = None
