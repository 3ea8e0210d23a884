"""Passes a busy worker's votes and confirmations to the peer in batches.

A request that arrives alone costs the peer a wake-up, and runs with cold caches, as does its job.
See journal/decisions/gateway-cost.md.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable
from random import Random

from tallynet.runtime.gateway.channel import PhoneRequest

BATCHED_ROUTES = ("PUT /v1/vote", "PUT /v1/confirmation")  # each then waits for other servers
INTERVAL_SECONDS = 1 / 3
MAX_REQUEST_COUNT = 16  # a larger batch gains little, and would look like an overload


class RequestBatch:
    """Create it in the event loop in which it runs."""

    def __init__(self, send_request: Callable[[PhoneRequest], None]) -> None:
        self._send_request = send_request
        self._requests: list[PhoneRequest] = []
        self._arrival_time = -math.inf  # of the last request
        self._timer: asyncio.TimerHandle | None = None
        # The workers of one peer send together, and those of different peers do not.
        self._phase_seconds = Random(os.getppid()).uniform(0, INTERVAL_SECONDS)

    def add_request(self, request: PhoneRequest) -> None:
        """An idle worker delays nothing."""
        if request.route not in BATCHED_ROUTES:
            self._send_request(request)
            return
        previous_time, self._arrival_time = self._arrival_time, time.monotonic()
        self._requests.append(request)
        is_idle = self._arrival_time > previous_time + INTERVAL_SECONDS
        if is_idle or len(self._requests) >= MAX_REQUEST_COUNT:
            self._send_requests()
        elif self._timer is None:
            delay = (self._phase_seconds - self._arrival_time) % INTERVAL_SECONDS
            self._timer = asyncio.get_running_loop().call_later(delay, self._send_requests)

    def _send_requests(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        requests, self._requests, self._timer = self._requests, [], None
        for request in requests:
            self._send_request(request)
