"""The `Platform`s of a real device."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from tallynet.errors import OperatorError
from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.interface import logger
from tallynet.phone.platform import (
    CONNECT_TIMEOUT_SECONDS,
    SOCKET_TIMEOUT_SECONDS,
    HttpRequest,
    ServerError,
)
from tallynet.phone.state import PhoneState
from tallynet.phone.transport import BodyCounters, HttpsTransport
from tallynet.runtime.tasks import run_in_thread
from tallynet.voter_protocol.statements import ServerList

_Result = TypeVar("_Result")


class BlockingHost:
    """No coroutine of it ever suspends, so it works inside and outside of an event loop."""

    def __init__(self, directory: PhoneDirectory, counters: BodyCounters | None = None) -> None:
        self.random: random.Random = random.SystemRandom()  # the shared one may be seeded
        self._directory = directory
        self._transport = HttpsTransport(directory.host, counters)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        try:
            coroutine.send(None)
        except StopIteration as stop:
            result: _Result = stop.value
            return result
        raise AssertionError("a coroutine has suspended")

    def close(self) -> None:
        self._transport.close()

    def read_time(self) -> float:
        return time.monotonic()

    async def sleep(self, seconds: float) -> None:
        await self._call_blocking(partial(time.sleep, seconds))

    async def send_request(self, request: HttpRequest) -> tuple[int, bytes]:
        return await self._call_blocking(partial(self._transport.send_request, request))

    def leave_server(self, url: str) -> None:
        self._transport.leave_server(url)

    async def register_signing_key(self) -> None:
        try:
            registration = self._directory.registration
        except OperatorError as error:  # only a phone that has voted starts with a damaged genesis
            logger.warning("the phone enrolls without sending its signing key again: %s", error)
            return
        if registration is not None and registration.is_due:
            with contextlib.suppress(ServerError):
                await self._call_blocking(partial(registration.send_key, SOCKET_TIMEOUT_SECONDS))

    async def fetch_server_list(self, timeout_seconds: float) -> ServerList | None:
        seconds = min(timeout_seconds, 2 * CONNECT_TIMEOUT_SECONDS)  # the port may be private
        return await self._call_blocking(partial(self._directory.fetch_server_list, seconds))

    def write_state(self, state: PhoneState) -> None:
        self._directory.write_state(state)

    async def _call_blocking(self, function: Callable[[], _Result]) -> _Result:
        return function()


class EventLoopHost(BlockingHost):
    """After an exception of a task or of a write, the phone's memory may be ahead of its disk."""

    def __init__(
        self,
        directory: PhoneDirectory,
        notify_progress: Callable[[], None],
        counters: BodyCounters | None = None,
    ) -> None:
        super().__init__(directory, counters)
        self.failure: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        self._notify_progress = notify_progress
        self._tasks: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        super().close()
        for task in self._tasks:
            task.cancel()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._finish_task)

    def notify_progress(self) -> None:
        self._notify_progress()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def write_state(self, state: PhoneState) -> None:
        try:
            super().write_state(state)
        except OSError as error:
            self._record_failure(error)
            raise

    async def _call_blocking(self, function: Callable[[], _Result]) -> _Result:
        return await run_in_thread(function)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self._record_failure(error)

    def _record_failure(self, error: BaseException) -> None:
        self.close()
        if not self.failure.done():
            self.failure.set_result(error)
