"""Sends a thin voter's large vote in parts; services/dispersal/upload_parts.py receives them.

A resumed upload usually needs only its first parts. It is therefore paced by the registered rate:
parts in TCP's queue cannot be recalled, and would delay the announcement to a new leader.
"""

from collections import deque
from functools import partial

from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    Upload,
    UploadComplete,
    UploadPart,
)
from tallynet.protocol.placement.delegation import compute_slice_bytes
from tallynet.protocol.placement.placement import estimate_upload_seconds
from tallynet.tally.erasure import select_fragments

# Each part costs its delegate a wake-up, and the last one is forwarded only after the upload.
MIN_PART_BYTES = 8_000


def split_upload(upload: Upload, earlier_count: int) -> list[UploadPart]:
    """The first upload has the slices. Further ones have parity, from each end in turn."""
    count = len(upload.slices)
    indices = range(count, 2 * count) if earlier_count else range(count)
    indices = indices[::-1] if earlier_count % 2 else indices
    fragments = select_fragments(upload.slices, indices)
    step = -(-MIN_PART_BYTES // compute_slice_bytes(upload.slices))
    parts = ({i: fragments[i] for i in indices[start:][:step]} for start in range(0, count, step))
    return [UploadPart(upload.height, upload.vote_id, count, p, earlier_count > 0) for p in parts]


class PartSender:
    def __init__(self, environment: Environment, member: Member) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._member = member
        # The registered rate may be far too low.
        self._max_part_seconds = environment.identity.timing.tick_interval_seconds
        self._upload_count = 0
        self._delegate = member.index
        self._parts: deque[UploadPart] = deque()  # not sent yet
        self._request: DispersalRequest | None = None  # it follows them

    def start_upload(self, delegate: int, upload: Upload) -> None:
        self.cancel_upload()
        self._delegate, self._parts = delegate, deque(split_upload(upload, self._upload_count))
        self._upload_count += 1
        self._send_parts(self._parts, self._clock.now)

    def cancel_upload(self) -> None:
        self._parts.clear()
        self._request = None

    def forward_request(self, delegate: int, request: DispersalRequest) -> None:
        """It must not overtake the upload, or `delegate` would ask for another one."""
        if self._parts:
            self._request = request
        else:
            self._outbox.send_message(delegate, request)

    def handle_completion(self, sender: int, message: UploadComplete) -> None:
        if self._parts and (sender, message.vote_id) == (self._delegate, self._parts[0].vote_id):
            self._end_upload()

    def _send_parts(self, parts: deque[UploadPart], idle_time: float) -> None:
        """The uplink has sent the earlier ones by `idle_time`. The next is due just before."""
        while parts:
            byte_count = sum(map(len, parts[0].fragments.values()))
            seconds = min(estimate_upload_seconds(self._member, byte_count), self._max_part_seconds)
            if parts[0].is_resumed and self._clock.now < (time := idle_time - seconds / 2):
                self._clock.call_at(time, partial(self._send_parts, parts, idle_time))
                return
            idle_time += seconds
            self._outbox.send_message(self._delegate, parts.popleft())
            if not parts:
                self._end_upload()

    def _end_upload(self) -> None:
        if self._request is not None:
            self._outbox.send_message(self._delegate, self._request)
        self.cancel_upload()
