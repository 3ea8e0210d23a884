"""Name resolution that does not delay dials: concurrent, shared and cached."""

import asyncio
import contextlib
import time
from typing import NamedTuple

from tallynet.runtime.hosts import parse_address, resolve_host
from tallynet.runtime.tasks import run_in_thread, start_background_task

LOOKUP_TIMEOUT_SECONDS = 20.0
REFRESH_SECONDS = 5.0  # getaddrinfo reports no TTL
# libuv's pool runs two lookups at a time, and the threads of an executor delay the process's exit.
MAX_THREAD_COUNT = 32
MAX_CACHED_HOST_COUNT = 4_096


class _Entry(NamedTuple):
    addresses: list[str]
    lookup_time: float


class Resolver:
    """A known name is answered at once and refreshed afterwards, so it survives a DNS outage."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}  # oldest first
        self._lookups: dict[str, asyncio.Task[None]] = {}
        self._thread_slots = asyncio.Semaphore(MAX_THREAD_COUNT)

    async def resolve_host(self, host: str) -> list[str]:
        """Return every address of `host`, or raise `OSError`."""
        if parse_address(host) is not None:
            return [host]
        entry = self._entries.get(host)
        is_current = entry is not None and time.monotonic() - entry.lookup_time < REFRESH_SECONDS
        if not is_current and host not in self._lookups:
            self._lookups[host] = start_background_task(self._refresh_entry(host))
        if entry is None:
            await asyncio.wait([self._lookups[host]], timeout=LOOKUP_TIMEOUT_SECONDS)
            if (entry := self._entries.get(host)) is None:
                raise OSError(f"cannot resolve host {host}")
        return entry.addresses

    async def _refresh_entry(self, host: str) -> None:
        addresses: list[str] = []
        async with self._thread_slots:
            # `RuntimeError`: the process may start no further thread.
            with contextlib.suppress(OSError, RuntimeError):
                addresses = await run_in_thread(lambda: resolve_host(host))
        del self._lookups[host]
        if addresses:
            self._entries.pop(host, None)
            self._entries[host] = _Entry(addresses, time.monotonic())
            if len(self._entries) > MAX_CACHED_HOST_COUNT:
                del self._entries[next(iter(self._entries))]
