"""One HTTP request and its response, on the ASGI interface."""

from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

import msgspec

from tallynet.runtime.api.bodies import JSON_TYPE, ErrorBody, ErrorDetail

MAX_BODY_BYTES = 8 * 2**20  # a vote of 1,000,000 probes, or about 80,000 removals
# The server does not decompress a body, and httptools skips the body of an upgrade request.
_REFUSED_BODY_HEADERS = ("content-encoding", "upgrade")

Scope = Mapping[str, Any]
Receive = Callable[[], Awaitable[Mapping[str, Any]]]
Send = Callable[[dict[str, Any]], Awaitable[None]]
Headers = tuple[tuple[str, str], ...]


class Response(NamedTuple):
    body: bytes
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
    def __init__(self, scope: Scope, receive: Receive) -> None:
        self.method: str = scope["method"]
        self.path: str = scope["path"]
        self.path_parameters: dict[str, str] = {}  # set by the router
        self.query = dict(
            parse_qsl(scope["query_string"].decode("latin-1"), keep_blank_values=True)
        )
        self.headers: dict[bytes, bytes] = dict(scope["headers"])  # the names are in lower case
        self._receive = receive

    async def read_body(self) -> bytes:
        for name in _REFUSED_BODY_HEADERS:
            if name.encode() in self.headers:
                message = f"the header {name!r} is not supported in a request with a body"
                raise ApiError(400, "invalid_body", message)
        body = bytearray()
        while (event := await self._receive())["type"] == "http.request":
            body += event["body"]
            if len(body) > MAX_BODY_BYTES:
                raise ApiError(413, "body_too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
            if not event["more_body"]:
                return bytes(body)
        raise ApiError(400, "invalid_body", "the body is incomplete")


def build_json_response(document: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(document), JSON_TYPE, status)


async def send_response(send: Send, response: Response) -> None:
    headers = [
        (b"content-type", response.content_type.encode()),
        (b"content-length", b"%d" % len(response.body)),
        *((name.encode(), value.encode()) for name, value in response.headers),
    ]
    await send({"type": "http.response.start", "status": response.status, "headers": headers})
    await send({"type": "http.response.body", "body": response.body})
