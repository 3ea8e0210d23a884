"""The boundary between the HTTP code, whose failures end one request, and the protocol's state."""

from collections.abc import Callable
from functools import partial
from typing import Any

from tallynet.protocol.client_requests import ClientRequests


class GuardedRequests:
    """Has the members of `requests`, and passes each of their exceptions to `stop_peer`.

    The state of `Peer` is then unknown, so the caller gets `ConnectionAbortedError`.
    """

    def __init__(self, requests: ClientRequests, stop_peer: Callable[[Exception], None]) -> None:
        self._requests = requests
        self._stop_peer = stop_peer

    def __getattr__(self, name: str) -> Any:
        value = self._call_function(getattr, self._requests, name)
        return partial(self._call_function, value) if callable(value) else value

    def _call_function(self, function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except Exception as error:
            self._stop_peer(error)
            raise ConnectionAbortedError from error
