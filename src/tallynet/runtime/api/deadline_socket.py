"""A blocking socket whose operations share one deadline."""

import socket
import time
from typing import Any

_MAX_WAIT_SECONDS = 2_000_000  # `poll` takes milliseconds as a 32-bit integer


class DeadlineSocket(socket.socket):
    """Raises `TimeoutError` after `deadline`, which is on the monotonic clock."""

    def __init__(self, deadline: float) -> None:
        super().__init__()
        self._deadline = deadline
        self.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def connect(self, *args: Any) -> None:
        self._update_timeout()
        super().connect(*args)

    def sendall(self, *args: Any) -> None:
        self._update_timeout()
        super().sendall(*args)

    def recv_into(self, *args: Any, **kwargs: Any) -> int:
        self._update_timeout()
        return super().recv_into(*args, **kwargs)

    def _update_timeout(self) -> None:
        if (remaining_seconds := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        self.settimeout(min(remaining_seconds, _MAX_WAIT_SECONDS))
