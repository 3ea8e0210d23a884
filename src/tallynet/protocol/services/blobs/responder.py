"""Answers the requests of other peers to store a share, or to send one."""

from collections import deque
from collections.abc import Callable

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.blobs import (
    BlobReceipt,
    BlobReply,
    BlobRequest,
    ShareChunk,
    StoreBlob,
)
from tallynet.protocol.records.blob import (
    WHOLE_INDEX,
    is_valid_share,
    join_share,
    list_missing_indices,
    rebuild_blob,
)
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.blobs.chunks import ShareBuffer, TransferWindows, cut_chunk
from tallynet.protocol.services.blobs.search import derive_share
from tallynet.protocol.services.blobs.store import BlobStore

MAX_BUFFER_COUNT = 256  # of incomplete shares; a writer rarely has more than one
MAX_EARLY_REQUEST_COUNT = 256


class BlobResponder:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        store: BlobStore,
        write_manifest: Callable[[int, bytes], bool],
    ) -> None:
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._disk = disk
        self._history = history
        self._store = store
        self._write_manifest = write_manifest
        self._windows = TransferWindows(detector, history)
        # By writer, round and blob hash, the least recently used first.
        self._buffers: dict[tuple[int, int, bytes], ShareBuffer] = {}
        self._early_queries: deque[tuple[int, StoreBlob]] = deque(maxlen=MAX_EARLY_REQUEST_COUNT)

    def check_timeouts(self) -> None:
        for _ in range(len(self._early_queries)):
            self.handle_store_request(*self._early_queries.popleft())

    def handle_store_request(self, sender: int, request: StoreBlob) -> None:
        """A receipt counts only at the writer's height, so an early query waits for that."""
        history, key = self._history, (request.round_number, request.blob_hash)
        if request.height > history.height and request.chunk is None:
            self._early_queries.append((sender, request))
            return
        if not history.first_retained_round <= request.round_number <= history.epoch.round_number:
            return
        indices = self._store.list_blob_indices(*key)
        buffer, offset = self._buffers.pop((sender, *key), ShareBuffer()), 0
        if (chunk := request.chunk) is not None and list_missing_indices(indices, chunk.indices):
            if (share := buffer.add_chunk(chunk)) is not None:
                self._store.write_share(*key, chunk.indices, share)
                indices.update(chunk.indices)
            else:
                self._buffers[sender, *key], offset = buffer, buffer.offset
        if len(self._buffers) > MAX_BUFFER_COUNT:
            del self._buffers[next(iter(self._buffers))]
        is_stored = request.is_delegated and self._store_delegated_manifest(*key)
        receipt = BlobReceipt(history.height, *key, bytes(sorted(indices)), offset, is_stored)
        self._disk.call_after_sync(lambda: self._outbox.send_message(sender, receipt))

    def handle_request(self, sender: int, request: BlobRequest) -> None:
        if not is_valid_share(request.indices):
            raise RemoteProtocolError(f"{list(request.indices)} are not the indices of a share")
        key = (request.round_number, request.blob_hash)
        if (fragments := self._store.read_fragments(*key)) is not None:
            chunk = self._cut_reply(sender, request, fragments)
            reply = BlobReply(self._history.height, *key, request.indices, chunk)
            self._outbox.send_message(sender, reply)

    def _store_delegated_manifest(self, round_number: int, blob_hash: bytes) -> bool:
        data = rebuild_blob(blob_hash, self._store.read_fragments(round_number, blob_hash) or {})
        return data is not None and self._write_manifest(round_number, data)

    def _cut_reply(
        self, sender: int, request: BlobRequest, fragments: dict[int, bytes]
    ) -> ShareChunk | None:
        if WHOLE_INDEX in fragments:
            indices, whole = request.indices, {WHOLE_INDEX: fragments[WHOLE_INDEX]}
            share = derive_share(request.blob_hash, whole, indices)
        else:
            indices = bytes(fragments)
            share = join_share(fragments, indices) if fragments else None
        max_bytes = self._windows.compute_window(self._index, sender)
        return None if share is None else cut_chunk(share, indices, request.offset, max_bytes)
