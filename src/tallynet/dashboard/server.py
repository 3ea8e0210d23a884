"""Serves the page on 127.0.0.1, under a secret path.

The path keeps out other users of the machine, and other web origins, also after DNS rebinding. A
cookie would not do: browsers send it to every port of a host. The API token stays in this process.
"""

import asyncio
import hmac
import secrets
import signal
from collections.abc import Callable
from pathlib import Path

from tallynet.client import Client, ClientError
from tallynet.dashboard.page import COMPLETE_PAGE_NAME, render_page
from tallynet.dashboard.snapshot import SnapshotReader
from tallynet.runtime.api.connection import Handler
from tallynet.runtime.api.exchange import Request, Response
from tallynet.runtime.api.server import API_HOST, serve_http

_STATIC_TYPES = {"static/refresh.js": "text/javascript", "static/style.css": "text/css"}
_RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def serve_dashboard(client: Client, port: int, report_url: Callable[[str], None]) -> None:
    """Serve until SIGTERM or SIGINT. With `port` 0, the operating system selects one."""
    asyncio.run(_serve_until_signal(client, port, report_url))


async def _serve_until_signal(client: Client, port: int, report_url: Callable[[str], None]) -> None:
    is_stopping = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
    secret = secrets.token_urlsafe(32)
    handler = _create_handler(SnapshotReader(client), secret)
    async with serve_http(handler, port, "the dashboard") as bound_port:
        report_url(f"http://{API_HOST}:{bound_port}/{secret}/")
        await is_stopping.wait()


def _create_handler(reader: SnapshotReader, secret: str) -> Handler:
    def build_page(is_complete: bool) -> str:
        try:
            reader.update_snapshot()
        except ClientError as error:
            return render_page(reader.last_snapshot, str(error), is_complete)
        return render_page(reader.last_snapshot, None, is_complete)

    async def build_response(request: Request) -> Response:
        segment, separator, name = request.path.removeprefix("/").partition("/")
        if not hmac.compare_digest((segment + separator).encode(), f"{secret}/".encode()):
            message = b"expected the URL that `tallynet dashboard` has printed"
            return Response(message, "text/plain", 403)
        if request.method not in ("GET", "HEAD"):
            return Response(b"expected GET", "text/plain", 405, (("Allow", "GET, HEAD"),))
        if name in _STATIC_TYPES:
            return Response((Path(__file__).parent / name).read_bytes(), _STATIC_TYPES[name])
        if name not in ("", COMPLETE_PAGE_NAME):
            return Response(b"there is no such page", "text/plain", 404)
        page = await asyncio.to_thread(build_page, name == COMPLETE_PAGE_NAME)
        return Response(page.encode(), "text/html; charset=utf-8")

    async def handle_request(request: Request) -> Response:
        response = await build_response(request)
        return response._replace(headers=(*response.headers, *_RESPONSE_HEADERS.items()))

    return handle_request
