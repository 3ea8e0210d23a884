"""Connects the HTTP server to the routes of one `Driver`."""

import contextlib
import time
from collections.abc import AsyncIterator

from tallynet.runtime.api.exchange import Request, Response
from tallynet.runtime.api.fleet_routes import FleetRoutes
from tallynet.runtime.api.recovery_route import RecoveryRoute
from tallynet.runtime.api.router import Route, Router
from tallynet.runtime.api.routes import Routes
from tallynet.runtime.api.server import serve_http
from tallynet.runtime.driver import Driver


def list_routes(driver: Driver) -> list[Route]:
    groups = (Routes(driver), FleetRoutes(driver), RecoveryRoute(driver))
    return [route for group in groups for route in group.list_routes()]


@contextlib.asynccontextmanager
async def serve_api(driver: Driver) -> AsyncIterator[None]:
    config = driver.directory.config
    router = Router(list_routes(driver), config.api_token, config.api_port)

    async def handle_request(request: Request) -> Response:
        if not driver.stopped.done():
            response = await router.handle_request(request)
            if not driver.stopped.done():
                return response
        # The `Peer` has failed or is stopping, so no answer can be trusted, and every status
        # promises something. The client sees a closed connection, as after a crash.
        raise ConnectionAbortedError

    async with serve_http(handle_request, config.api_port, "the HTTP API"):
        router.listen_time = time.monotonic()
        yield
