"""`/metrics` and `/healthz`, which `--metrics-listen` also serves without a token."""

from tallynet.runtime.api.bodies import PROMETHEUS_TYPE
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver


class MonitoringRoutes:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver

    def list_routes(self) -> list[Route]:
        return [
            Route(Endpoint.GET_METRICS, self.get_metrics),
            Route(Endpoint.GET_HEALTH, self.get_health),
        ]

    async def get_metrics(self, _: Request) -> Response:
        # Imported on first use, so that a peer that nobody scrapes starts sooner and is smaller.
        try:
            from tallynet.runtime.api.metrics import render_metrics

            return Response(render_metrics(self._driver), PROMETHEUS_TYPE)
        except OSError as error:  # the process has no free file descriptor
            raise ApiError(503, "unavailable", f"cannot read the metrics: {error}") from error

    async def get_health(self, _: Request) -> Response:
        if (status := self._driver.get_status()).state != "ready":
            raise ApiError(503, "catching_up", f"the peer is not ready: {status.cause}")
        return Response(b"ready\n", "text/plain")
