"""Gets one share of a blob: from a server that has the whole, or by rebuilding the blob."""

from collections.abc import Callable, Iterable, Iterator

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import Outcome, PendingRequest
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.blobs import BlobRequest, ShareChunk
from tallynet.protocol.records.blob import (
    DATA_FRAGMENT_COUNT,
    WHOLE,
    encode_blob,
    join_share,
    rebuild_blob,
    split_share,
)
from tallynet.protocol.services.blobs.chunks import ShareBuffer

Source = tuple[int, int]  # a server, and the number of fragments that it is expected to supply


def derive_share(blob_hash: bytes, fragments: dict[int, bytes], indices: bytes) -> bytes | None:
    """Return None unless `fragments` yield the blob."""
    if (blob := rebuild_blob(blob_hash, fragments)) is None:
        return None
    return join_share(encode_blob(blob, indices), indices)


class BlobSearch:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        blob_hash: bytes,
        indices: bytes,
        iterate_sources: Callable[[], Iterable[Source]],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._blob_hash = blob_hash
        self._indices = indices
        self._iterate_sources = iterate_sources
        # A keeper that lacked its share in an earlier pass may have received it since.
        self._request = PendingRequest(detector, keeps_denials=False)
        self._buffers: dict[int, ShareBuffer] = {}  # by source
        self._request_times: dict[int, float] = {}  # by source: of its oldest unanswered request
        self._tunnel_times: dict[tuple[int, int], float] = {}  # by source and offset
        self._timing = environment.identity.timing
        self._fragments: dict[int, bytes] = {}
        self.received_bytes = 0
        self.share: bytes | None = None

    @property
    def silent_sources(self) -> PeerSet | None:
        return self._request.silent_sources

    def get_outcome(self, available: PeerSet) -> Outcome:
        return self._request.get_outcome(available)

    def add_chunk(self, sender: int, chunk: ShareChunk | None) -> None:
        self._request_times.pop(sender, None)
        if chunk is not None and sender not in self._request.answered:
            self.received_bytes += len(chunk.data)
            if (share := self._buffers.setdefault(sender, ShareBuffer()).add_chunk(chunk)) is None:
                return
            self._add_share(share, chunk.indices)
        self._request.handle_denial(sender)
        self._buffers.pop(sender, None)

    def send_requests(self, build_request: Callable[[int], Message]) -> bool:
        """Ask as many sources as the missing fragments need. Return whether any is awaited.

        `build_request` takes the offset of the next chunk.
        """
        if self.share is not None:
            return False
        self._clock.schedule_tick()
        request, silent_sources = self._request, self.silent_sources
        missing_count, counts = max(1, DATA_FRAGMENT_COUNT - len(self._fragments)), {}

        def iterate_peers() -> Iterator[int]:
            for peer, expected_count in self._iterate_sources():
                counts[peer] = expected_count
                yield peer

        failure_count = request.failure_count
        for peer in request.await_sources(iterate_peers()):
            offset = self._buffers[peer].offset if peer in self._buffers else 0
            if request.is_due(peer, (peer, offset)):
                self._outbox.send_message(peer, build_request(offset))
                self._request_times.setdefault(peer, self._clock.now)
            if self._detector.probe_peer(peer, request.pass_start_time) and not self._is_late(peer):
                missing_count -= counts[peer]
            if missing_count <= 0:
                break
        if (request.failure_count, self.silent_sources) != (failure_count, silent_sources):
            self._clock.schedule_check(self._clock.now)  # for the caller of `fetch_blob`
            self._outbox.notify_progress()
        return request.is_waiting

    def send_tunneled_requests(
        self, tunnel: HolderTunnel, build_request: Callable[[int], BlobRequest]
    ) -> bool:
        """Like `send_requests`, for a failed search's silent sources that other peers reach."""
        silent, is_waiting = self.silent_sources or NO_PEERS, False
        missing_count = max(1, DATA_FRAGMENT_COUNT - len(self._fragments))
        for peer, expected_count in self._iterate_sources() if silent else ():
            if missing_count > 0 and peer in silent and tunnel.find_route(peer):
                offset = self._buffers[peer].offset if peer in self._buffers else 0
                time = self._tunnel_times.get((peer, offset))
                if time is None or tunnel.has_drained(peer, time):
                    self._tunnel_times[peer, offset] = self._clock.now
                    tunnel.send_request(peer, build_request(offset))
                missing_count, is_waiting = missing_count - expected_count, True
        return is_waiting

    def _is_late(self, peer: int) -> bool:
        """A source that cannot read its file answers pings, and no request."""
        timeout = 2 * (self._timing.ping_timeout_seconds + self._detector.delays.get_delay(peer))
        return self._clock.now > self._request_times.get(peer, self._clock.now) + timeout

    def _add_share(self, share: bytes, indices: bytes) -> None:
        if indices == self._indices != WHOLE:  # its source has checked the blob against the hash
            self.share = share
        else:
            self._fragments |= split_share(share, indices)
            self.share = derive_share(self._blob_hash, self._fragments, self._indices)
        if self.share is not None:
            self._fragments, self._buffers = {}, {}
            self._request.handle_value()
