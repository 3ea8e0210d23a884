"""Runs the HTTP server with a handler of the test."""

import asyncio
import contextlib

from tallynet.runtime.api.exchange import Response
from tallynet.runtime.api.server import API_HOST, serve_http

BODY_BYTES = 24 * 2**20  # above the kernel's socket buffers
SHARED_BODY = bytes(BODY_BYTES)


async def handle_request(request):
    if request.path in ("/shared", "/private"):
        return Response(SHARED_BODY if request.path == "/shared" else bytes(BODY_BYTES), "a/b")
    state = request.connection_state
    state["count"] = state.get("count", 0) + 1
    body = await request.read_body() if request.method == "PUT" else b""
    return Response(b"<%d %s>" % (state["count"], body), "text/plain")


@contextlib.asynccontextmanager
async def run_server(handle_request=handle_request):
    """Yield a function that opens a connection and sends bytes."""
    async with serve_http(handle_request, 0, "the test") as port:
        with contextlib.ExitStack() as stack:

            async def send_bytes(data):
                reader, writer = await asyncio.open_connection(API_HOST, port)
                stack.callback(writer.close)
                writer.write(data)
                return reader, writer

            yield send_bytes


def format_head(start=b"GET /", header=b"Connection: close"):
    return b"%s HTTP/1.1\r\nHost: localhost\r\n%s\r\n\r\n" % (start, header)
