"""All that a phone needs of its host. Its steps are coroutines, and do no I/O of their own.

A single visit runs them without an event loop, a running phone in one, and the simulator on its
virtual clock.
"""

from collections.abc import Coroutine, Mapping
from random import Random
from typing import Any, NamedTuple, Protocol

from tallynet.phone.state import PhoneState
from tallynet.voter_protocol.statements import ServerList

CONNECT_TIMEOUT_SECONDS = 4.0
SOCKET_TIMEOUT_SECONDS = 15.0  # a server may take 10 s to collect a certificate


class ServerError(Exception):
    """One server has not completed a request. It is unsigned, so it changes nothing stored."""

    def __init__(self, code: str, message: str, retry_after_seconds: int = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_seconds = retry_after_seconds


class IncompleteAnswerError(ServerError):
    """An answer with the status 200 or 202 has ended before its declared length."""

    def __init__(self, status: int, content: bytes) -> None:
        super().__init__("interrupted", f"the answer has ended after {len(content)} bytes")
        self.status, self.content = status, content


class HttpRequest(NamedTuple):
    url: str  # of the server
    route: str
    query: Mapping[str, int | str]
    body: bytes | None  # None: a GET, otherwise a PUT
    tls_root: bytes
    timeout_seconds: float
    socket_timeout_seconds: float = SOCKET_TIMEOUT_SECONDS
    connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS
    authorization: str = ""  # the header of a GET


class Platform(Protocol):
    random: Random

    def read_time(self) -> float:
        """Return the seconds of a monotonic clock."""

    async def sleep(self, seconds: float) -> None: ...

    async def send_request(self, request: HttpRequest) -> tuple[int, bytes]:
        """Return 200 or 202 and the complete content, or raise `ServerError`."""

    def leave_server(self, url: str) -> None:
        """Several servers can share `url`, so use a new connection, to its name's next address."""

    async def register_signing_key(self) -> None:
        """Send the key to a server, if the phone's entry in the registry may lack it."""

    async def fetch_server_list(self, timeout_seconds: float) -> ServerList | None:
        """Return the newest list from a server's peer port, if the phone can connect to one."""

    def write_state(self, state: PhoneState) -> None:
        """Return once it is fsynced."""


class ConcurrentPlatform(Platform, Protocol):
    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run it after the caller has yielded."""

    def notify_progress(self) -> None:
        """A request that got a "not yet" result may now get another one."""
