"""Times the protocol's code as it runs, although peers share the results of some calls."""

import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, ParamSpec, TypeVar

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


@dataclass(slots=True)
class _Entry:
    result: Any
    seconds: float
    arguments: object  # keeps alive the objects whose `id` is in the key
    charged_peers: set[int] = field(default_factory=set)


class CpuMeter:
    """A CPU clock that advances for a memoized call as if the call had run again."""

    def __init__(self) -> None:
        self.peer = 0  # whose code is running
        self._skipped_seconds = 0.0
        self._round_caches: list[dict[Hashable, _Entry]] = []

    def read_time(self) -> float:
        return time.thread_time() + self._skipped_seconds

    def read_peer_time(self, peer: int) -> float:
        """Charge the following calls to `peer`."""
        self.peer = peer
        return self.read_time()

    def clear_round_caches(self) -> None:
        for cache in self._round_caches:
            cache.clear()

    def memoize(
        self,
        function: Callable[_Parameters, _Result],
        build_key: Callable[..., Hashable],
        is_cached_by_peer: bool = False,
    ) -> Callable[_Parameters, _Result]:
        """Share the results of the pure `function` between peers.

        If `is_cached_by_peer`, a real peer keeps the result, so each peer is charged only once.
        Other results are dropped by `clear_round_caches`.
        """
        cache: dict[Hashable, _Entry] = {}
        if not is_cached_by_peer:
            self._round_caches.append(cache)

        def call(*args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
            key = build_key(*args, **kwargs)
            if (entry := cache.get(key)) is None:
                start_time = self.read_time()
                value = function(*args, **kwargs)
                entry = cache[key] = _Entry(value, self.read_time() - start_time, args)
            elif self.peer not in entry.charged_peers:
                self._skipped_seconds += entry.seconds
            if is_cached_by_peer:
                entry.charged_peers.add(self.peer)
            result: _Result = entry.result
            return result

        return call
