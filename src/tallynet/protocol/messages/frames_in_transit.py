"""Recognizes a large frame whose earlier copy has not reached the remote side yet.

The protocol repeats a request after a few seconds, and each repeat gets a full answer. On a link
that needs longer for one answer, the copies would queue faster than they drain. See
journal/decisions/slow-proposals.md.
"""

from collections.abc import Callable

from tallynet.protocol.messages.frames import LARGE_FRAME_BYTES

MAX_FRAME_COUNT = 256


class FramesInTransit:
    def __init__(self) -> None:
        # By hash: the stream offset after the frame. A collision only loses a frame, as links may.
        self._end_offsets: dict[int, int] = {}

    def contains_frame(self, frame: bytes, count_delivered_bytes: Callable[[], int]) -> bool:
        """Also forget the delivered frames, which would take 30 KB on each connection."""
        if len(frame) <= LARGE_FRAME_BYTES or not self._end_offsets:
            return False
        delivered_bytes = count_delivered_bytes()
        self._end_offsets = {
            key: offset for key, offset in self._end_offsets.items() if offset > delivered_bytes
        }
        return hash(frame) in self._end_offsets

    def add_frame(self, frame: bytes, end_offset: int) -> None:
        """Add a frame for which `contains_frame` has just returned False."""
        if len(frame) > LARGE_FRAME_BYTES:
            if len(self._end_offsets) == MAX_FRAME_COUNT:
                del self._end_offsets[next(iter(self._end_offsets))]
            self._end_offsets[hash(frame)] = end_offset
