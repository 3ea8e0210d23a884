"""Rates that all clients of a gateway share. See journal/decisions/fair-budgets.md.

A client is a phone if it has signed its request, and otherwise an address.
"""

import math
from collections import OrderedDict
from collections.abc import Hashable

from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.rate_limiter import MAX_BUCKET_COUNT, RateLimiter

WAITING_SECONDS = 10  # for which a refused client competes; also the longest `Retry-After`


class ClientShares:
    """Divides a rate equally between a client and those that were recently refused."""

    def __init__(self, rate: float, burst: int) -> None:
        self._buckets = RateLimiter("shares", rate, burst)
        self._refusal_times: OrderedDict[Hashable, float] = OrderedDict()  # oldest first

    def get_delay(self, client: Hashable, now: float) -> float:
        return self._buckets.get_delay(client, now)

    def charge_client(self, client: Hashable, now: float, cost: float = 1) -> None:
        self._expire_refusals(now)
        client_count = len(self._refusal_times) + (client not in self._refusal_times)
        self._buckets.charge_token(client, now, cost * client_count)

    def refuse_client(
        self, client: Hashable, now: float, message: str, delay: float
    ) -> RefusalError:
        self._refusal_times[client] = now
        self._refusal_times.move_to_end(client)
        self._expire_refusals(now)
        return RefusalError("overloaded", message, min(math.ceil(delay), WAITING_SECONDS))

    def _expire_refusals(self, now: float) -> None:
        times = self._refusal_times
        while times and (
            len(times) > MAX_BUCKET_COUNT or next(iter(times.values())) < now - WAITING_SECONDS
        ):
            times.popitem(last=False)


class SharedRateLimiter:
    """Any client can use `burst` tokens. As many more are for clients within their share."""

    def __init__(self, subject: str, rate: float, burst: int) -> None:
        self._message = f"all clients share {rate:g} {subject} a second"
        self._reserve_seconds = burst / rate
        self._total = RateLimiter(subject, rate, 2 * burst)
        self._shares = ClientShares(rate, burst)

    def take_token(self, client: Hashable, now: float) -> None:
        """Raise `RefusalError` if `client` gets none."""
        total_delay, own_delay = (
            self._total.get_delay(None, now),
            self._shares.get_delay(client, now),
        )
        delay = max(total_delay, min(own_delay, total_delay + self._reserve_seconds))
        if delay > 0:
            raise self._shares.refuse_client(client, now, self._message, delay)
        self._total.charge_token(None, now)
        if own_delay <= 0:
            self._shares.charge_client(client, now)
