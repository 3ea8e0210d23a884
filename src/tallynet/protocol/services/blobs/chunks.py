"""Cuts shares into chunks that occupy a link only briefly, and joins them again."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.messages.blobs import ShareChunk
from tallynet.protocol.placement.placement import DEFAULT_UPLINK_KBPS
from tallynet.protocol.records.blob import is_valid_share
from tallynet.protocol.records.serialization import RemoteProtocolError

# Background transfers keep this much of a link's time unanswered, so no message waits for longer.
WINDOW_SECONDS = 0.25
MIN_WINDOW_BYTES = 1_200  # about one packet
# On a fast link the disk is the limit: a keeper fsyncs each share, and votes wait for that commit.
MAX_WINDOW_BYTES = 2**21


class TransferWindows:
    def __init__(self, detector: FailureDetector, history: History) -> None:
        self._detector = detector
        self._history = history

    def compute_window(self, owner: int, remote: int) -> int:
        """Return the bytes that may be in transit on the link of `owner`.

        A registered rate can be too high, so each second of delay that the transport has measured
        for `remote` divides the window further.
        """
        byte_count = min(self._estimate_kbps(owner) * 1000 / 8 * WINDOW_SECONDS, MAX_WINDOW_BYTES)
        return max(
            MIN_WINDOW_BYTES, int(byte_count / (1 + self._detector.delays.get_delay(remote)))
        )

    def _estimate_kbps(self, owner: int) -> int:
        """Only a vote registers a measured rate, and the servers of phones need not vote.

        This peer's own measurement then stands in. It has crossed the link of another server too.
        """
        registry = self._history.epoch.registry
        if owner not in registry.members:
            return DEFAULT_UPLINK_KBPS
        member = registry.members[owner]
        may_never_vote = member.is_non_voting or registry.has_intermittent_peers
        measured_kbps = self._detector.delays.measured_kbps if may_never_vote else 0
        return member.uplink_kbps or max(measured_kbps, DEFAULT_UPLINK_KBPS)


def cut_chunk(share: bytes, indices: bytes, offset: int, max_bytes: int) -> ShareChunk:
    """An `offset` past the end belongs to another share, so the transfer starts again."""
    offset = offset if offset < len(share) else 0
    return ShareChunk(indices, len(share), offset, share[offset : offset + max_bytes])


class ShareBuffer:
    """The chunks of one share that have arrived from one peer."""

    def __init__(self) -> None:
        self._header = (b"", 0)
        self._data = bytearray()

    @property
    def offset(self) -> int:
        return len(self._data)

    def add_chunk(self, chunk: ShareChunk) -> bytes | None:
        """Return the share after its last chunk. Ignore a chunk that does not continue it."""
        if not is_valid_share(chunk.indices):
            raise RemoteProtocolError(f"{list(chunk.indices)} are not the indices of a share")
        if (stop := chunk.offset + len(chunk.data)) > chunk.share_bytes:
            raise RemoteProtocolError(f"a chunk ends at {stop}; its share has {chunk.share_bytes}")
        if (header := (chunk.indices, chunk.share_bytes)) != self._header:
            self._header, self._data = header, bytearray()
        if chunk.offset <= self.offset:
            self._data += chunk.data[self.offset - chunk.offset :]
        return bytes(self._data) if self.offset == chunk.share_bytes else None
