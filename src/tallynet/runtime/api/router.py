"""Checks the token of each request, and selects its handler."""

import hmac
import re
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple

from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Headers, Request, Response
from tallynet.runtime.api.proof import CHALLENGE_HEADER, PROOF_HEADER, build_proof, is_relayed
from tallynet.runtime.api.tokens import derive_read_token

_QUOTED_PATH_LENGTH = 100


class Route(NamedTuple):
    endpoint: Endpoint
    handler: Callable[[Request], Awaitable[Response]]

    @property
    def method(self) -> str:
        return self.endpoint.value.method

    @property
    def path(self) -> str:
        return self.endpoint.value.path


class RouteTable:
    """Each path has one method."""

    def __init__(self, routes: Iterable[Route]) -> None:
        self._routes = [(_compile_path(route.path), route) for route in routes]

    async def handle_request(self, request: Request) -> Response:
        for pattern, route in self._routes:
            if match := pattern.fullmatch(request.path):
                if request.method != route.method:
                    message = f"the method is {request.method}; expected {route.method}"
                    raise ApiError(405, "method_not_allowed", message, (("Allow", route.method),))
                request.path_parameters = match.groupdict()
                return await route.handler(request)
        message = f"there is no route {request.path[:_QUOTED_PATH_LENGTH]!r}"
        raise ApiError(404, "unknown_route", message)


class Router:
    """A `RouteTable` for the requests that have a token."""

    def __init__(self, routes: Iterable[Route], api_token: str, api_port: int) -> None:
        self._api_port = api_port
        self.listen_time: float | None = None  # on the monotonic clock
        self._expected_token = api_token.encode()
        self._read_token = derive_read_token(api_token).encode()
        self._table = RouteTable(routes)

    async def handle_request(self, request: Request) -> Response:
        try:
            self._check_token(request)
            return await self._table.handle_request(request)
        except ApiError as error:
            return error.build_response()

    def _check_token(self, request: Request) -> None:
        scheme, _, token = request.headers.get(b"authorization", b"").partition(b" ")
        is_expected = hmac.compare_digest(token.strip(), self._expected_token)
        is_read_only = hmac.compare_digest(token.strip(), self._read_token)
        if scheme.lower() != b"bearer" or not (is_expected or is_read_only):
            message = "expected the header 'Authorization: Bearer <api_token>' of this peer"
            headers = (("WWW-Authenticate", "Bearer"), *self._answer_challenge(request))
            raise ApiError(401, "unauthorized", message, headers)
        if is_read_only and request.method not in ("GET", "HEAD"):
            raise ApiError(403, "read_only_token", f"{request.method} needs the peer's api_token")

    def _answer_challenge(self, request: Request) -> Headers:
        challenge = request.headers.get(CHALLENGE_HEADER.lower().encode())
        if challenge is None or is_relayed(challenge, self._api_port):
            return ()
        age = 0.0 if self.listen_time is None else time.monotonic() - self.listen_time
        tokens = (self._expected_token, self._read_token)
        return ((PROOF_HEADER, build_proof(tokens, challenge, age)),)


def _compile_path(path: str) -> re.Pattern[str]:
    return re.compile(re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(path)))
