"""Token buckets, one for each recent client."""

import math
from collections import OrderedDict
from collections.abc import Hashable

from tallynet.protocol.roles.gateway.answers import RefusalError

MAX_BUCKET_COUNT = 100_000  # beyond it, the least recently used bucket is full again


class RateLimiter:
    def __init__(self, subject: str, rate: float, burst: int) -> None:
        """`rate` is per second. `subject` names what is counted, for the error message."""
        self._message = f"the limit is {rate:g} {subject} a second, with bursts of {burst}"
        self._interval = 1 / rate
        self._window = (burst - 1) / rate
        self._full_times: OrderedDict[Hashable, float] = OrderedDict()  # when each is full again

    def take_token(self, client: Hashable, now: float) -> None:
        """Raise `RefusalError` if `client` has none."""
        if (delay := self.get_delay(client, now)) > 0:
            raise RefusalError("rate_limited", self._message, math.ceil(delay))
        self.charge_token(client, now)

    def get_delay(self, client: Hashable, now: float) -> float:
        """Return the seconds until `client` has a token; at most 0 if it has one."""
        return max(now, self._full_times.get(client, now)) - self._window - now

    def charge_token(self, client: Hashable, now: float, count: float = 1) -> None:
        """The bucket can become negative."""
        full_time = max(now, self._full_times.get(client, now))
        self._full_times[client] = full_time + count * self._interval
        self._full_times.move_to_end(client)
        while self._full_times and (
            len(self._full_times) > MAX_BUCKET_COUNT or next(iter(self._full_times.values())) < now
        ):
            self._full_times.popitem(last=False)
