"""Connects the HTTP server to the routes of one `Driver`."""

import contextlib
import time
from collections.abc import AsyncIterator

from tallynet.runtime.api.connection import Handler
from tallynet.runtime.api.exchange import Request, Response
from tallynet.runtime.api.fleet_routes import FleetRoutes
from tallynet.runtime.api.monitoring import MonitoringRoutes
from tallynet.runtime.api.phone_route import PhoneRoute
from tallynet.runtime.api.recovery_route import RecoveryRoute
from tallynet.runtime.api.router import Route, Router, RouteTable
from tallynet.runtime.api.routes import Routes
from tallynet.runtime.api.server import serve_http, serve_remote_http
from tallynet.runtime.api.settings_routes import SettingsRoutes
from tallynet.runtime.api.task_routes import TaskRoutes
from tallynet.runtime.driver import Driver


def list_routes(driver: Driver) -> list[Route]:
    groups = (
        Routes(driver),
        FleetRoutes(driver),
        RecoveryRoute(driver),
        SettingsRoutes(driver),
        PhoneRoute(driver),
        TaskRoutes(driver),
        MonitoringRoutes(driver),
    )
    return [route for group in groups for route in group.list_routes()]


@contextlib.asynccontextmanager
async def serve_api(driver: Driver) -> AsyncIterator[None]:
    config, options = driver.directory.config, driver.directory.listen_options
    router = Router(list_routes(driver), config.api_token, config.api_port)
    async with contextlib.AsyncExitStack() as servers:
        handler = _guard_handler(driver, router.handle_request)
        await servers.enter_async_context(
            serve_http(handler, config.api_port, "the HTTP API", options.api_socket_path)
        )
        router.listen_time = time.monotonic()
        if options.metrics_address is not None:
            table = RouteTable(MonitoringRoutes(driver).list_routes())
            handler = _guard_handler(driver, table.handle_request)
            await servers.enter_async_context(
                serve_remote_http(handler, options.metrics_address, "--metrics-listen")
            )
        yield


def _guard_handler(driver: Driver, handler: Handler) -> Handler:
    async def handle_request(request: Request) -> Response:
        driver.complete_step()
        if not driver.stopped.done():
            response = await handler(request)
            if not driver.stopped.done():
                return response
        # The `Peer` has failed or is stopping, so no answer can be trusted, and every status
        # promises something. The client sees a closed connection, as after a crash.
        raise ConnectionAbortedError

    return handle_request
