"""One HTTP request and its response."""

import re
import traceback
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote

import msgspec

from tallynet.runtime.api.bodies import JSON_TYPE, ErrorBody, ErrorDetail
from tallynet.runtime.logs import log_warning

MAX_BODY_BYTES = 8 * 2**20  # a vote of 1,000,000 probes, or about 50,000 removals
_ORIGIN = re.compile(r"\Ahttp://[^/?]*")  # of a target in absolute form

Headers = tuple[tuple[str, str], ...]


class Response(NamedTuple):
    body: bytes | memoryview
    content_type: str
    status: int = 200
    headers: Headers = ()


class ApiError(Exception):
    """Becomes the response `{"error": {"code": code, "message": message}}`."""

    def __init__(self, status: int, code: str, message: str, headers: Headers = ()) -> None:
        super().__init__(message)
        self._status = status
        self._code = code
        self._headers = headers

    def build_response(self) -> Response:
        body = ErrorBody(ErrorDetail(self._code, str(self)))
        return build_json_response(body, self._status)._replace(headers=self._headers)


class Request:
    def __init__(
        self,
        method: bytes,
        target: bytes,
        headers: Iterable[tuple[bytes, bytes]],
        read_body: Callable[[], Awaitable[bytes]],
        connection_state: dict[str, Any],
        wait_for_capacity: Callable[[int], Awaitable[None]],
    ) -> None:
        path, _, query = _ORIGIN.sub("", target.decode()).partition("?")
        self.method = method.decode()
        self.path = unquote(path)
        self.path_parameters: dict[str, str] = {}  # set by the router
        self.phone: int | None = None  # set by a gateway: the phone that has signed the request
        self.query: dict[str, str] = {}
        self.headers = dict(headers)  # the names are in lower case
        self.connection_state = connection_state  # shared by the requests of one TCP connection
        self.wait_for_capacity = wait_for_capacity  # for a response of that many bytes
        self._read_body = read_body
        for name, value in parse_qsl(query, keep_blank_values=True):
            if self.query.setdefault(name, value) != value:
                raise ApiError(400, "invalid_parameter", f"{name[:40]!r} has two values")

    async def read_body(self) -> bytes:
        if self.headers.get(b"content-encoding", b"identity").lower() != b"identity":
            raise ApiError(400, "invalid_body", "the header 'Content-Encoding' is not supported")
        check_body_size(int(self.headers.get(b"content-length", 0)))
        return await self._read_body()


def check_body_size(byte_count: int) -> None:
    if byte_count > MAX_BODY_BYTES:
        raise ApiError(413, "body_too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")


def log_request_failure(error: Exception) -> None:
    """The message of `error` can quote the request, and so a token."""
    frame = traceback.extract_tb(error.__traceback__)[-1]
    location = f"{frame.filename}:{frame.lineno}"
    log_warning("request_failed", reason=f"{type(error).__name__} at {location}")


def build_json_response(document: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(document), JSON_TYPE, status)
