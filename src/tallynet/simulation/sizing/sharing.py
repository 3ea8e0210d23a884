"""Makes the peers of one process share the results of pure functions, to save time and memory."""

import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from tallynet.protocol.chain import history, labels, vote_slices
from tallynet.protocol.genesis import Genesis
from tallynet.protocol.placement import delegation
from tallynet.protocol.replication import acceptor_rows, acceptors
from tallynet.protocol.roles.proposer import rebalance
from tallynet.protocol.services.dispersal import upload_bases
from tallynet.protocol.services.routing.chunked_request import ChunkedRequest
from tallynet.tally import vote_fragments
from tallynet.tally.codec import VectorCodec


def _build_value_key(*arguments: Hashable) -> Hashable:
    return arguments


def _build_vector_key(codec: VectorCodec, vector: object, position: int = 0) -> Hashable:
    return codec, id(vector), position


def _build_codec_key(probe_count: int, class_count: int, reference: object) -> Hashable:
    return probe_count, class_count, id(reference)


_KeyBuilder = Callable[..., Hashable]
# (the modules or classes that have the attribute, its name, the key of a call)
_Target = tuple[tuple[object, ...], str, _KeyBuilder]

# A real peer runs these on every call. Vectors are never modified, so `id` identifies them.
_REPEATED_CALLS: tuple[_Target, ...] = (
    ((labels,), "VectorCodec", _build_codec_key),
    ((VectorCodec,), "encode_slices", _build_vector_key),
    ((VectorCodec,), "encode_labels", _build_vector_key),
    ((VectorCodec,), "decode_slices", lambda codec, slices: (codec, *slices)),
    ((VectorCodec,), "decode_labels", _build_value_key),
    ((upload_bases,), "encode_revision", lambda codec, vector, base: (codec, id(vector), id(base))),
    ((upload_bases,), "decode_revision", lambda codec, payload, base: (codec, payload, id(base))),
    ((vote_fragments,), "encode_fragments", lambda slices, count: (count, *slices)),
    ((labels, vote_slices, upload_bases), "compute_vector_digest", id),
    ((acceptors,), "decode_proposal", _build_value_key),
    ((acceptor_rows, labels), "encode_value", _build_value_key),
    ((ChunkedRequest,), "assemble_request", lambda chunks: (chunks.head, *chunks.tail)),
)
# A real peer runs these once for each distinct argument.
_CACHED_CALLS: tuple[_Target, ...] = (
    ((Genesis,), "compute_digest", id),
    ((history,), "build_placement", _build_value_key),
    ((history, rebalance), "build_layout", _build_value_key),
    ((history,), "build_task_graph", _build_value_key),
    ((delegation,), "assign_delegates", _build_value_key),
)


class CpuMeter:
    """A CPU clock that advances for a shared result as if the call had run again."""

    def __init__(self) -> None:
        self._peer = 0  # whose code is running
        self._skipped_seconds = 0.0
        self._round_caches: list[dict[Hashable, Any]] = []

    def read_time(self, peer: int) -> float:
        """Also charge the following calls to `peer`."""
        self._peer = peer
        return time.thread_time() + self._skipped_seconds

    def clear_round_caches(self) -> None:
        for cache in self._round_caches:
            cache.clear()

    def memoize(
        self, function: Callable[..., Any], build_key: _KeyBuilder, is_cached_by_peer: bool
    ) -> Callable[..., Any]:
        """If `is_cached_by_peer`, each peer is charged once, and the results outlive a round."""
        # Each entry holds the arguments too, because the key may contain their `id`.
        cache: dict[Hashable, tuple[Any, float, set[int], object]] = {}
        if not is_cached_by_peer:
            self._round_caches.append(cache)

        def call_function(*args: Any, **kwargs: Any) -> Any:
            if (key := build_key(*args, **kwargs)) not in cache:
                start_time, result = self.read_time(self._peer), function(*args, **kwargs)
                seconds = self.read_time(self._peer) - start_time
                cache[key] = (result, seconds, set(), args)
                self._skipped_seconds -= seconds  # it is charged below
            result, seconds, charged_peers, _ = cache[key]
            if self._peer not in charged_peers:
                self._skipped_seconds += seconds
            if is_cached_by_peer:
                charged_peers.add(self._peer)
            return result

        return call_function


@contextmanager
def share_results(meter: CpuMeter) -> Iterator[None]:
    """Patch the protocol's modules. No other thread may run a peer inside this context."""
    with ExitStack() as stack:
        for targets, is_cached_by_peer in ((_REPEATED_CALLS, False), (_CACHED_CALLS, True)):
            for owners, name, build_key in targets:
                function: Any = getattr(owners[0], name)
                function = getattr(function, "__wrapped__", function)  # without its `lru_cache`
                shared = meter.memoize(function, build_key, is_cached_by_peer)
                for owner in owners:
                    stack.callback(setattr, owner, name, vars(owner)[name])
                    setattr(owner, name, shared)
        yield
