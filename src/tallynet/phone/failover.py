"""Chooses the servers of one visit, backs off between passes, and keeps the visit's deadline."""

import random
import time
from collections.abc import Sequence

from tallynet.phone.interface import RefusedError
from tallynet.phone.transport import ServerError

MAX_BACKOFF_SECONDS = 60
PERMANENT_CODES = (
    "invalid_request",
    "invalid_signature",
    "invalid_ticket",
    "labels_lost",
    "other_result",
    "revoked",
    "too_large",
    "wrong_network",
    "wrong_task",
)


class Failover:
    def __init__(self, timeout_seconds: float, retry_times: dict[str, float]) -> None:
        """`retry_times` has the end of each URL's `Retry-After`, and outlives the visit."""
        self.failures: dict[str, str] = {}
        self._deadline = time.monotonic() + timeout_seconds
        self._retry_times = retry_times
        self._random = random.SystemRandom()  # the application may have seeded the shared one
        self._failed_urls: set[str] = set()  # in this pass
        self._refusing_urls: dict[str, str] = {}  # by error code
        self._pass_count = 0

    @property
    def remaining_seconds(self) -> float:
        return self._deadline - time.monotonic()

    def select_server(self, urls: Sequence[str]) -> str | None:
        """Return a random one that has not failed in this pass, or None at the deadline."""
        while self.remaining_seconds > 0:
            delays = {url: self.get_retry_delay(url) for url in urls}
            if candidates := [u for u in urls if u not in self._failed_urls and not delays[u]]:
                return self._random.choice(candidates)
            self._pass_count += 1
            # The jitter follows `Retry-After`, or all refused phones would return at one instant.
            jitter = self._random.uniform(0, min(MAX_BACKOFF_SECONDS, 2**self._pass_count))
            if (delay := min(delays.values()) + jitter) >= self.remaining_seconds:
                break
            time.sleep(delay)
            self._failed_urls.clear()
        return None

    def get_retry_delay(self, url: str) -> float:
        now = time.monotonic()
        return max(0.0, self._retry_times.get(url, now) - now)

    def record_retry_after(self, url: str, error: ServerError) -> None:
        self._retry_times[url] = time.monotonic() + error.retry_after_seconds

    def record_failure(self, url: str, error: ServerError, server_count: int) -> None:
        self._failed_urls.add(url)
        if self.remaining_seconds > 0 or url not in self.failures:  # the deadline is no cause
            self.failures[url] = str(error)
        if error.code in PERMANENT_CODES and (
            server_count == 1 or self._refusing_urls.setdefault(error.code, url) != url
        ):
            raise RefusedError(error.code, error.message) from error
