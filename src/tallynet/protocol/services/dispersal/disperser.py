"""Adds parity to votes, and sends one fragment of each to each holder of the cell."""

import math
from collections import deque
from dataclasses import dataclass

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.vote_slices import decode_vote
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import (
    DeltaUpload,
    DispersalRequest,
    Fragment,
    StoreFragments,
    Upload,
    UploadRequest,
)
from tallynet.protocol.placement.delegation import assign_delegates, is_worth_batching
from tallynet.protocol.placement.layout import HEIGHTS_PER_ROTATION, Cell
from tallynet.protocol.placement.placement import MAX_KBPS, has_low_bandwidth
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.tally.codec import VectorCodec
from tallynet.tally.erasure import encode_fragments

# Fragments go out over many connections at once, so TCP's congestion control does not limit their
# sum. Dispersal is therefore paced by the registered uplink rate, and runs ahead of the link by at
# most one burst. See journal/dispersal.md.
BURST_BYTES = 48_000
BURST_SECONDS = 0.25
# TCP repeats the last of several segments after two round trips (a tail loss probe), so large
# fragments must not queue for longer than one. A short burst costs more wake-ups.
LARGE_FRAGMENT_BURST_SECONDS = 0.05
# The share of the rate for messages. The rest is for the headers of further segments, and for the
# acknowledgements and receipts of the fragments that arrive meanwhile.
UPLINK_SHARE = 0.88
PACKET_OVERHEAD_BYTES = 100
# A connection sends only this much at once. TCP paces the rest of a longer message by itself.
INITIAL_WINDOW_BYTES = 14_600


@dataclass
class _Dispersal:
    vote_id: VoteId
    fragments: list[bytes]


class Disperser:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        codec: VectorCodec,
        bases: UploadBases,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        # The heights of a rotation have the same leaders, and so share one cached assignment.
        rotation_start = epoch.height - epoch.height % HEIGHTS_PER_ROTATION
        self.delegates = assign_delegates(epoch.layout, cell, rotation_start)
        self._epoch = epoch
        self._cell = cell
        self._codec = codec
        self._bases = bases
        self._dispersals: dict[int, _Dispersal] = {}  # by voter
        self._expected_voters = {
            voter
            for voter in (self._index, *self.delegates)
            if self.delegates.get(voter, voter) == self._index and voter in epoch.layout.reachable
        }
        self._batch: dict[int, _Dispersal] = {}  # by voter; not queued yet
        self._batch_time = math.inf
        self._queue: deque[tuple[int, list[Fragment]]] = deque()  # with the holder of each
        self._idle_time = -math.inf  # when the uplink has sent all earlier fragments, by the hint

    def disperse_vote(self, voter: int, vote_id: VoteId, slices: list[bytes]) -> None:
        dispersal = _Dispersal(vote_id, encode_fragments(slices, len(self._cell.holders)))
        self._dispersals[voter] = self._batch[voter] = dispersal
        self._expected_voters.discard(voter)
        should_wait = self._expected_voters and is_worth_batching(slices)
        delay = self._timing.dispersal_delay_seconds if should_wait else 0
        self._batch_time = min(self._batch_time, self._clock.now + delay)
        self.check_timeouts()

    def has_been_idle(self, seconds: float) -> bool:
        return not (self._batch or self._queue) and self._clock.now >= self._idle_time + seconds

    def handle_upload(self, sender: int, upload: Upload) -> None:
        if sender not in self._cell.voters or len(upload.slices) != self._cell.slice_count:
            raise RemoteProtocolError(f"the upload does not fit cell {self._cell.index}")
        if sender != self._index:
            # An admitted vote that no holder can count would cost the attempt.
            if (vector := decode_vote(self._codec, upload.slices, upload.vote_id)) is None:
                self._outbox.count_mark(Mark.UPLOAD_REFUSED)
                return
            if has_low_bandwidth(self._epoch.registry.members[sender]):
                route = (sender, self._index)
                self._bases.add_base(route, self._epoch.height, upload.vote_id, vector)
        self.disperse_vote(sender, upload.vote_id, upload.slices)

    def handle_delta_upload(self, sender: int, upload: DeltaUpload) -> None:
        route, height = (sender, self._index), self._epoch.height
        if sender not in self._cell.voters:
            raise RemoteProtocolError(f"peer {sender} is no voter of cell {self._cell.index}")
        if (vector := self._bases.decode_upload(route, upload)) is None:
            self._outbox.send_message(sender, UploadRequest(height))
            return
        self._outbox.count_mark(Mark.DELTA_UPLOAD_DECODED)
        self._bases.add_base(route, height, upload.vote_id, vector)
        slices = self._codec.encode_slices(vector, self._cell.slice_count)
        self.disperse_vote(sender, upload.vote_id, slices)

    def handle_request(self, sender: int, request: DispersalRequest) -> None:
        holders = self._cell.holders
        dispersal = self._dispersals.get(request.voter)
        if dispersal is None or dispersal.vote_id != request.vote_id:
            self._outbox.send_message(sender, UploadRequest(self._epoch.height))
            return
        self._detector.adopt_suspicions(request.unreachable)
        # A fragment that may still be in transit to its own holder is not sent again.
        is_settled = self.has_been_idle(self._timing.pull_delay_seconds)
        for fragment_index, holder in request.placements.items():
            if fragment_index >= len(holders) or holder not in self._cell.rule.members:
                raise RemoteProtocolError(
                    f"fragment_index {fragment_index} or holder {holder} is not in the cell"
                )
            is_redirected = holder != holders[fragment_index]
            if is_redirected or is_settled:
                fragment = Fragment(
                    request.voter,
                    request.vote_id,
                    fragment_index,
                    dispersal.fragments[fragment_index],
                )
                self._queue.append((holder, [fragment]))
                self._outbox.count_mark(
                    Mark.FRAGMENT_REDIRECTED if is_redirected else Mark.FRAGMENT_SENT_AGAIN
                )
        self.check_timeouts()

    def check_timeouts(self) -> None:
        if self._batch and self._clock.check_deadline(self._batch_time):
            batch, self._batch, self._batch_time = self._batch.items(), {}, math.inf
            for fragment_index, holder in enumerate(self._cell.holders):
                fragments = [
                    Fragment(v, d.vote_id, fragment_index, d.fragments[fragment_index])
                    for v, d in batch
                ]
                self._queue.append((holder, fragments))
                if holder in self._detector.suspected:
                    self._copy_to_substitute(fragment_index, fragments)
        if self._queue:
            self._send_fragments()

    def _copy_to_substitute(self, fragment_index: int, fragments: list[Fragment]) -> None:
        """The substitute executor of the COUNT task then does not have to restore the slice."""
        is_small = is_worth_batching([fragment.data for fragment in fragments])
        if fragment_index < self._cell.slice_count and is_small:
            for peer in self._cell.iterate_fragment_holders(fragment_index):
                if peer not in self._detector.suspected:
                    self._outbox.count_mark(Mark.FRAGMENT_REDIRECTED)
                    self._queue.append((peer, fragments))
                    return

    def _send_fragments(self) -> None:
        now = self._clock.now
        kbps = self._epoch.registry.members[self._index].uplink_kbps
        # A measurement of `MAX_KBPS` is only a lower bound.
        seconds_per_byte = 0 if kbps in (0, MAX_KBPS) else 8 / 1000 / UPLINK_SHARE / kbps
        burst_seconds = LARGE_FRAGMENT_BURST_SECONDS
        if is_worth_batching([fragment.data for fragment in self._queue[0][1]]):
            burst_seconds = max(BURST_SECONDS, BURST_BYTES * seconds_per_byte)
        self._idle_time = max(self._idle_time, now)
        while self._queue and self._idle_time < now + burst_seconds:
            holder, fragments = self._queue.popleft()
            self._outbox.send_message(holder, StoreFragments(self._epoch.height, fragments))
            byte_count = PACKET_OVERHEAD_BYTES + sum(len(fragment.data) for fragment in fragments)
            self._idle_time += min(byte_count, INITIAL_WINDOW_BYTES) * seconds_per_byte
        if self._queue:
            self._clock.schedule_check(self._idle_time - burst_seconds / 2)
