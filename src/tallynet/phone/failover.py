"""Chooses the servers of one visit, backs off between passes, and keeps the visit's deadline."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from tallynet.phone.interface import RefusedError
from tallynet.phone.platform import CONNECT_TIMEOUT_SECONDS, Platform, ServerError

MAX_BACKOFF_SECONDS = 60
# The first servers of a visit get time for one lost SYN: a zone that is cut off answers none, and
# a visit often meets two of its servers in a row. Later ones get more, for a slow link.
QUICK_CONNECT_COUNT, QUICK_CONNECT_TIMEOUT_SECONDS = 2, 1.5
# So many `overloaded` answers end a pass. The other servers are then busy too, and each further
# refusal would cost them a handshake.
MAX_OVERLOADED_COUNT = 2
LINK_FAILURE_CODES = ("interrupted", "no_answer", "timeout")
PERMANENT_CODES = (
    "invalid_request",
    "invalid_signature",
    "invalid_ticket",
    "labels_lost",
    "not_permitted",
    "other_key",
    "other_list",
    "other_result",
    "revoked",
    "too_large",
    "wrong_network",
    "wrong_task",
)


@dataclass
class ServerHints:
    """What outlives a visit."""

    retry_times: dict[str, float] = field(default_factory=dict)  # by URL: `Retry-After` ends
    # The same for the reads of a running phone, whose limits must not delay its vote.
    read_retry_times: dict[str, float] = field(default_factory=dict)
    last_url: str | None = None  # a running phone stays with it until it fails


class Failover:
    def __init__(
        self,
        platform: Platform,
        hints: ServerHints,
        timeout_seconds: float,
        max_backoff_seconds: float = MAX_BACKOFF_SECONDS,
        is_read: bool = False,
    ) -> None:
        self.failure_count = 0
        self.failures: dict[str, str] = {}
        self._platform = platform
        self._hints = hints
        self._retry_times = hints.read_retry_times if is_read else hints.retry_times
        self._deadline = platform.read_time() + timeout_seconds
        self._max_backoff_seconds = max_backoff_seconds
        self._pass_failure_counts = Counter[str]()  # by URL, which several servers can share
        self._overloaded_urls: set[str] = set()  # in this pass
        self._uploaded_part_counts = Counter[str]()  # by URL
        self._advanced_url: str | None = None  # an upload has advanced there since its selection
        self._refusing_urls: dict[str, str] = {}  # by error code
        self._backoff_seconds = 1.0
        self._fallback_index: int | None = None

    @property
    def remaining_seconds(self) -> float:
        return self._deadline - self._platform.read_time()

    @property
    def connect_timeout_seconds(self) -> float:
        is_quick = self.failure_count < QUICK_CONNECT_COUNT
        return QUICK_CONNECT_TIMEOUT_SECONDS if is_quick else CONNECT_TIMEOUT_SECONDS

    async def select_server(self, urls: Sequence[str]) -> str | None:
        """Return one that has not failed in this pass, or None at the deadline."""
        hints, random = self._hints, self._platform.random
        advanced_url, self._advanced_url = self._advanced_url, None
        if advanced_url in urls and self.remaining_seconds > 0:
            return advanced_url
        while self.remaining_seconds > 0:
            delays = {url: self.get_retry_delay(url) for url in urls}
            if len(self._overloaded_urls) >= MAX_OVERLOADED_COUNT:
                delays = {url: self.get_retry_delay(url) for url in self._overloaded_urls}
            elif candidates := [
                u for u in urls if self._pass_failure_counts[u] < urls.count(u) and not delays[u]
            ]:
                if hints.last_url not in candidates:
                    hints.last_url = random.choice(candidates)
                return hints.last_url
            self._backoff_seconds = min(self._max_backoff_seconds, 2 * self._backoff_seconds)
            # The jitter follows `Retry-After`, or all refused phones would return at one instant.
            jitter = random.uniform(0, self._backoff_seconds)
            if (delay := min(delays.values()) + jitter) >= self.remaining_seconds:
                break
            await self._platform.sleep(delay)
            self._pass_failure_counts.clear()
            self._overloaded_urls.clear()
        return None

    def select_fallback_index(self, count: int) -> int:
        """Each visit begins at a random one, since its deadline may not allow for all `count`."""
        if self._fallback_index is None:
            self._fallback_index = self._platform.random.randrange(count)
        self._fallback_index += 1
        return self._fallback_index % count

    def get_retry_delay(self, url: str) -> float:
        now = self._platform.read_time()
        return max(0.0, self._retry_times.get(url, now) - now)

    def record_retry_after(self, url: str, error: ServerError) -> None:
        self._retry_times[url] = self._platform.read_time() + error.retry_after_seconds

    def record_upload(self, url: str, part_count: int) -> None:
        """The server has `part_count` parts of the vote, which no other server can use."""
        if part_count > self._uploaded_part_counts[url]:
            self._uploaded_part_counts[url], self._advanced_url = part_count, url

    def record_failure(self, url: str, error: ServerError, urls: Sequence[str]) -> None:
        """`urls` has one entry for each listed server. Those behind a load balancer share one."""
        self.failure_count += 1
        if self.remaining_seconds > 0 or url not in self.failures:  # the deadline is no cause
            self.failures[url] = str(error)
        if url == self._advanced_url and error.code in LINK_FAILURE_CODES:
            return
        self._uploaded_part_counts[url], self._advanced_url = 0, None
        self._pass_failure_counts[url] += 1
        self._platform.leave_server(url)
        if error.code == "overloaded":
            self._overloaded_urls.add(url)
        if self._hints.last_url == url:
            self._hints.last_url = None
        if error.code in PERMANENT_CODES:
            other_url = self._refusing_urls.get(error.code)
            self._refusing_urls[error.code] = url
            if len(urls) == 1 or (other_url and (other_url != url or urls.count(url) > 1)):
                raise RefusedError(error.code, error.message) from error
