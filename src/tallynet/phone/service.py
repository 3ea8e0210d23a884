"""The life cycle of a running phone: `peer run` and `EmbeddedPeer` on an intermittent directory."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial

from tallynet.errors import OperatorError
from tallynet.phone.api import PhoneRoutes
from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.hosts import EventLoopHost
from tallynet.phone.interface import RefusedError
from tallynet.phone.platform import SOCKET_TIMEOUT_SECONDS, ServerError
from tallynet.phone.running_phone import RETRY_DELAY_SECONDS, RunningPhone
from tallynet.phone.status import REFUSAL_CAUSES
from tallynet.runtime.api.router import Router, RouteTable
from tallynet.runtime.api.server import serve_http, serve_remote_http
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.logs import log_info, log_warning
from tallynet.runtime.tasks import run_in_thread


async def serve_phone(directory: PeerDirectory, report_start: Callable[[], None]) -> None:
    """Run until cancelled. The caller holds the lock of `directory`."""
    config, options = directory.config, directory.listen_options
    files, routes = PhoneDirectory(directory.path), PhoneRoutes(directory)
    router = Router(routes.list_routes(), config.api_token, config.api_port)
    async with contextlib.AsyncExitStack() as resources:
        await resources.enter_async_context(
            serve_http(
                router.handle_request, config.api_port, "the HTTP API", options.api_socket_path
            )
        )
        router.listen_time = time.monotonic()
        if options.metrics_address is not None:
            handler = RouteTable(routes.list_monitoring_routes()).handle_request
            await resources.enter_async_context(
                serve_remote_http(handler, options.metrics_address, "--metrics-listen")
            )
        log_info("started", api_port=config.api_port)
        report_start()
        while True:
            try:
                await _run_phone(files, routes)
            except OSError as error:  # the next phone has only what the disk holds
                log_warning("storage_unavailable", reason=str(error))
                routes.set_obstacle("storage_failing", f"this peer cannot write: {error}")
            except ServerError as error:
                routes.set_obstacle("not_registered", error.message)
            except RefusedError as error:
                routes.set_obstacle(REFUSAL_CAUSES[error.code], error.message)
            if not directory.path.exists():
                raise OperatorError(f"{directory.path} was deleted or moved")
            await asyncio.sleep(RETRY_DELAY_SECONDS)


async def _run_phone(files: PhoneDirectory, routes: PhoneRoutes) -> None:
    # The thread writes nothing, since it outlives a cancellation, and so the directory's lock.
    first_lists = await run_in_thread(partial(files.fetch_first_lists, SOCKET_TIMEOUT_SECONDS))
    credentials, state = files.load_phone(first_lists)
    with contextlib.closing(EventLoopHost(files, routes.notify_progress, routes.counters)) as host:
        host.write_state(state)  # a disk that has failed must work again before the phone does
        routes.attach_phone(phone := RunningPhone(host, credentials, state, files.archive), host)
        phone.start_tasks()
        raise await asyncio.shield(host.failure)
