"""Runs the frontend in a thread with its own event loop, and connects it to the peer's.

TLS then uses a second core, and nothing that the internet sends can raise an exception in the
peer's loop, which would stop the peer. Only bytes cross between the two.
"""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from tallynet.errors import OperatorError
from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.runtime.driver import Driver
from tallynet.runtime.event_loop import EventLoop
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME, GatewayConfig
from tallynet.runtime.gateway.frontend import Frontend, create_duration_histogram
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


@contextlib.asynccontextmanager
async def serve_gateway(driver: Driver, config: GatewayConfig) -> AsyncIterator[None]:
    directory, settings = driver.directory, driver.directory.genesis.settings
    task = Task(settings.probe_count, settings.class_count, settings.task_digest)
    driver.gateway_durations = create_duration_histogram()
    create_frontend = partial(
        Frontend,
        PeerQueue(driver.submit_phone_request).submit_request,
        load_tls_context(directory.path),
        config.requests_per_address_second,
        compute_max_payload_size(task) + MAX_ENVELOPE_BYTES,
        driver.gateway_durations,
    )
    peer_loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as resources:
        address = directory.listen_options.gateway_address
        host, port = address or (directory.config.member.host, config.port)
        listeners = _open_listeners(host, port, resources)
        runner = asyncio.Runner(loop_factory=EventLoop)
        (loop := runner.get_loop()).set_exception_handler(_log_loop_exception)

        async def serve_phones() -> None:
            await create_frontend().serve_until_cancelled(listeners)

        def run_loop() -> None:
            with runner, contextlib.suppress(asyncio.CancelledError):
                try:
                    loop.run_until_complete(main_task)
                except Exception as error:
                    peer_loop.call_soon_threadsafe(driver.stop, error)

        main_task = loop.create_task(serve_phones())
        (thread := threading.Thread(target=run_loop, name="gateway", daemon=True)).start()
        log_info("gateway_started", port=port)
        try:
            yield
        finally:
            with contextlib.suppress(RuntimeError):  # the loop has failed, and is closed
                loop.call_soon_threadsafe(main_task.cancel)
            thread.join()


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
