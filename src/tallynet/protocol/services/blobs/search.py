"""Gets one share of a blob: from a server that has the whole, or by rebuilding the blob."""

from collections.abc import Callable, Iterable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.blobs import ShareChunk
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
        self._timing = environment.identity.timing
        self._detector = detector
        self._blob_hash = blob_hash
        self._indices = indices
        self._iterate_sources = iterate_sources
        self._retries = detector.create_retries()
        self._buffers: dict[int, ShareBuffer] = {}  # by source
        self._fragments: dict[int, bytes] = {}
        self._answered: set[int] = set()  # in this pass over the sources
        self._start_time = self._clock.now  # of this pass
        self._pause_seconds = self._timing.retry_delay_seconds
        self.received_bytes = 0
        self.share: bytes | None = None
        self.silent_sources: PeerSet | None = None  # set by a pass that has failed

    def add_chunk(self, sender: int, chunk: ShareChunk | None) -> None:
        if chunk is not None and sender not in self._answered:
            self.received_bytes += len(chunk.data)
            if (share := self._buffers.setdefault(sender, ShareBuffer()).add_chunk(chunk)) is None:
                return
            self._add_share(share, chunk.indices)
        self._answered.add(sender)
        self._buffers.pop(sender, None)

    def send_requests(self, build_request: Callable[[int], Message]) -> bool:
        """Ask as many sources as the missing fragments need. Return whether any is awaited.

        `build_request` takes the offset of the next chunk.
        """
        if self.share is not None or not self._clock.check_deadline(self._start_time):
            return False
        self._clock.schedule_tick()
        missing_count = max(1, DATA_FRAGMENT_COUNT - len(self._fragments))
        is_waiting, silent = False, []
        for peer, expected_count in self._iterate_sources():
            if peer in self._answered:
                continue
            if not self._detector.watch_peer(peer):
                silent.append(peer)
                continue
            is_waiting, offset = True, self._buffers[peer].offset if peer in self._buffers else 0
            if self._retries.should_transmit((peer, offset), peer):
                self._outbox.send_message(peer, build_request(offset))
            if self._detector.probe_peer(peer, self._start_time):
                missing_count -= expected_count
            if missing_count <= 0:
                break
        if not is_waiting:
            self._end_pass(silent)
        return is_waiting

    def _add_share(self, share: bytes, indices: bytes) -> None:
        if indices == self._indices != WHOLE:  # its source has checked the blob against the hash
            self.share = share
        else:
            self._fragments |= split_share(share, indices)
            self.share = derive_share(self._blob_hash, self._fragments, self._indices)
        if self.share is not None:
            self._fragments, self._buffers, self.silent_sources = {}, {}, None

    def _end_pass(self, silent: list[int]) -> None:
        self.silent_sources = PeerSet.from_indices(silent)
        self._answered, self._retries = set(), self._detector.create_retries()
        self._start_time = self._clock.now + self._pause_seconds
        self._pause_seconds = min(2 * self._pause_seconds, self._timing.max_retry_delay_seconds)
        self._clock.schedule_check(self._clock.now)  # for the caller of `fetch_blob`
        self._outbox.notify_progress()
