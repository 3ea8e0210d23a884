"""Hands this peer's vote to the peer that disperses it: a delegate, or this peer itself."""

from collections.abc import Iterator

from tallynet.protocol.admission.cell_log import VoteId
from tallynet.protocol.context import Context
from tallynet.protocol.marks import Mark
from tallynet.protocol.messages import DeltaUpload, DispersalRequest, Upload, UploadRequest
from tallynet.protocol.submission.delegation import is_worth_batching, needs_delegate
from tallynet.protocol.submission.disperser import Disperser
from tallynet.protocol.submission.upload_bases import UploadBases
from tallynet.protocol.topology.layout import Cell
from tallynet.protocol.topology.partition import get_uplink_kbps, is_thin
from tallynet.tally.vector import Vector

# The longest time for which a slow upload keeps its delegate from being suspected, in seconds.
MAX_PING_DELAY_SECONDS = 60.0


class Uploader:
    def __init__(
        self, context: Context, height: int, cell: Cell, disperser: Disperser, bases: UploadBases
    ) -> None:
        self._context = context
        self._height = height
        self._cell = cell
        self._disperser = disperser
        self._bases = bases
        self._delegate: int | None = None  # has been sent the vote
        self._upload_count = 0

    def ensure_upload(self, vote_id: VoteId, slices: list[bytes], vector: Vector | None) -> None:
        """Upload the vote, unless a reachable delegate has it. Repeat the call on every tick."""
        context = self._context
        delegate = context.detector.select_peer(self._iterate_delegates(slices))
        assert delegate is not None  # the last candidate is this peer
        if delegate == self._delegate:
            return
        self._delegate = delegate
        upload: Upload | DeltaUpload = Upload(self._height, vote_id, slices)
        byte_count, route = sum(map(len, slices)), (context.index, delegate)
        if delegate != context.index and vector is not None and is_thin(context.member):
            delta = self._bases.encode_upload(route, self._height, vote_id, vector)
            if delta is not None and len(delta.payload) < byte_count:
                upload, byte_count = delta, len(delta.payload)
            self._bases.add_base(route, self._height, vote_id, vector)
        context.send_message(delegate, upload)
        # A ping to the delegate waits behind the upload. The link may be slower than its hint, so
        # the ping delay doubles with each upload.
        seconds = byte_count * 8 / 1000 / get_uplink_kbps(context.member)
        ping_delay_seconds = min(seconds * 2 ** min(self._upload_count, 10), MAX_PING_DELAY_SECONDS)
        context.detector.delay_ping(delegate, ping_delay_seconds)
        self._upload_count += 1

    def handle_dispersal_request(self, request: DispersalRequest) -> None:
        """Pass the request on. It follows the upload on one connection, so it cannot overtake."""
        context = self._context
        context.detector.adopt_suspicions(request.unreachable)
        if self._delegate == context.index:
            self._disperser.handle_request(context.index, request)
        elif self._delegate is not None:
            context.send_message(self._delegate, request)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        if sender == self._delegate:
            self._context.count_mark(Mark.VOTE_UPLOADED_AGAIN)
            self._bases.remove_base((self._context.index, sender))
            self._delegate = None
            self._context.schedule_check(self._context.now)

    def _iterate_delegates(self, slices: list[bytes]) -> Iterator[int]:
        member = self._context.member
        is_needed = needs_delegate(member, self._cell)
        if self._delegate is not None:
            yield self._delegate
        if member.index in self._disperser.delegates and (is_needed or is_worth_batching(slices)):
            yield self._disperser.delegates[member.index]
        if is_needed:
            yield from self._cell.iterate_holders(member.index)
        yield member.index
