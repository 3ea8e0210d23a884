"""Runs the frontend in a thread with its own event loop, and connects it to the peer's.

TLS then uses a second core, and nothing that the internet sends can raise an exception in the
peer's loop, which would stop the peer. Only bytes cross between the two.
"""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

from tallynet.errors import OperatorError
from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.runtime.driver import Driver
from tallynet.runtime.event_loop import EventLoop
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME, GatewayConfig
from tallynet.runtime.gateway.reads import PhoneReads
from tallynet.runtime.hosts import get_family, is_local_address, resolve_host
from tallynet.runtime.logs import log_info, log_warning
from tallynet.voter_protocol.bodies import MAX_ENVELOPE_BYTES
from tallynet.voter_protocol.codec import compute_max_payload_size
from tallynet.voter_protocol.statements import Task

# A vote takes the peer's loop a few milliseconds, for which its pings and its log must wait.
MAX_QUEUED_COUNT = 128
LISTEN_BACKLOG = 1_024


class PeerQueue:
    """Create it in the peer's loop, and call `submit_request` in the frontend's."""

    def __init__(
        self, submit: Callable[[str, Mapping[str, str], bytes, Callable[[Answer], None]], None]
    ) -> None:
        self._submit = submit
        self._peer_loop = asyncio.get_running_loop()
        self._slots = threading.Semaphore(MAX_QUEUED_COUNT)

    async def submit_request(self, route: str, query: Mapping[str, str], body: bytes) -> Answer:
        if not self._slots.acquire(blocking=False):
            raise RefusalError("overloaded", f"{MAX_QUEUED_COUNT} requests are queued")
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Answer] = loop.create_future()

        def set_answer(answer: Answer) -> None:
            if not future.done():
                future.set_result(answer)

        def send_answer(answer: Answer) -> None:
            with contextlib.suppress(RuntimeError):  # the frontend has stopped
                loop.call_soon_threadsafe(set_answer, answer)

        def handle_request() -> None:
            self._slots.release()
            self._submit(route, query, body, send_answer)

        self._peer_loop.call_soon_threadsafe(handle_request)
        return await future


class _FrontendThread(threading.Thread):
    """It imports aiohttp, whose memory a gateway that no phone visits must not pay for."""

    def __init__(self, driver: Driver, config: GatewayConfig, listeners: list[socket.socket]):
        super().__init__(name="gateway", daemon=True)
        self._driver, self._config, self._listeners = driver, config, listeners
        self._tls_context = load_tls_context(driver.directory.path)
        self._queue = PeerQueue(driver.submit_phone_request)
        self._peer_loop = asyncio.get_running_loop()
        self._connections = asyncio.Queue[socket.socket]()  # from the shared port

    def start(self) -> None:
        self._runner = asyncio.Runner(loop_factory=EventLoop)
        self._loop = self._runner.get_loop()
        self._loop.set_exception_handler(_log_loop_exception)
        self._task = self._loop.create_task(self._serve_phones())
        super().start()

    def accept_connection(self, connection: socket.socket) -> None:
        if self.ident is None:
            self.start()
        try:
            self._loop.call_soon_threadsafe(self._connections.put_nowait, connection)
        except RuntimeError:  # the loop has failed, and is closed
            connection.close()

    def stop_frontend(self) -> None:
        if self.ident is not None:
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._task.cancel)
            self.join()
        while not self._connections.empty():
            self._connections.get_nowait().close()

    def run(self) -> None:
        with self._runner, contextlib.suppress(asyncio.CancelledError):
            try:
                self._loop.run_until_complete(self._task)
            except Exception as error:
                self._peer_loop.call_soon_threadsafe(self._driver.stop, error)

    async def _serve_phones(self) -> None:
        from tallynet.runtime.gateway.frontend import Frontend, create_duration_histogram

        settings = self._driver.directory.genesis.settings
        task = Task(settings.probe_count, settings.class_count, settings.task_digest)
        self._driver.gateway_durations = durations = create_duration_histogram()
        frontend = Frontend(
            self._queue.submit_request,
            self._tls_context,
            self._config.requests_per_address_second,
            compute_max_payload_size(task) + MAX_ENVELOPE_BYTES,
            durations,
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(frontend.serve_until_cancelled(self._listeners))
            while True:
                frontend.accept_connection(await self._connections.get())


@contextlib.contextmanager
def serve_gateway(driver: Driver, config: GatewayConfig) -> Iterator[None]:
    directory, gateway = driver.directory, driver.peer.gateway
    assert gateway is not None
    with contextlib.ExitStack() as resources:
        listeners, address = [], directory.listen_options.gateway_address
        if address is not None:
            listeners = _open_listeners(*address, resources)
        elif config.port is not None:
            listeners = _open_listeners(directory.config.member.host, config.port, resources)
        reads = PhoneReads(driver)
        gateway.routes.handle_read = reads.handle_read
        resources.callback(reads.cancel_reads)
        thread = _FrontendThread(driver, config, listeners)
        resources.callback(thread.stop_frontend)
        if driver.shared_port is not None:
            driver.shared_port.accept_phone = thread.accept_connection
        if listeners or driver.peer.keyring.has_phones:
            thread.start()
            log_info("gateway_started", port=config.port or directory.config.member.port)
        yield


def load_tls_context(peer_directory: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 0  # visits are hours apart, and begin at a random server
    paths = peer_directory / TLS_CERTIFICATE_NAME, peer_directory / TLS_KEY_NAME
    try:
        context.load_cert_chain(*paths, password="")
    except OSError as error:
        raise OperatorError(
            f"cannot use {paths[0]} and {paths[1]}: {error}; expected a certificate and its "
            "unencrypted key in PEM. `tallynet gateway certify` issues a certificate"
        ) from error
    return context


def _open_listeners(host: str, port: int, resources: contextlib.ExitStack) -> list[socket.socket]:
    listeners = []
    try:
        addresses = resolve_host(host)
        for address in list(filter(is_local_address, addresses)) or addresses:
            listener = socket.create_server(
                (address, port), family=get_family(address), backlog=LISTEN_BACKLOG
            )
            listener.setblocking(False)
            listeners.append(resources.enter_context(listener))
    except OSError as error:
        raise OperatorError(f"the gateway cannot listen on {host}:{port}: {error}") from error
    return listeners


def _log_loop_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """It has ended one connection."""
    log_warning("gateway_error", reason=repr(context.get("exception") or context["message"]))
