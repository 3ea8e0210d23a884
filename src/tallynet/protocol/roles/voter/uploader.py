"""Hands this peer's vote to the peer that disperses it: a delegate, or this peer itself."""

import itertools
import math
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.dispersal import (
    DispersalRequest,
    DispersalSplit,
    SlowDelegateNotice,
    Upload,
    UploadComplete,
    UploadRequest,
)
from tallynet.protocol.placement.delegation import (
    INITIAL_WINDOW_BYTES,
    compute_slice_bytes,
    is_replicated,
    is_worth_batching,
    iterate_delegates,
    needs_delegate,
    uses_bases,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.leader_load import compute_leader_load
from tallynet.protocol.placement.placement import (
    estimate_upload_seconds,
    get_uplink_kbps,
    has_low_bandwidth,
)
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.roles.voter.late_delegates import LateDelegates
from tallynet.protocol.roles.voter.part_sender import PartSender
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.protocol.versions import VERSION_8
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import Vector
from tallynet.tally.vote_fragments import is_always_systematic

MAX_HEDGED_UPLOAD_COUNT = 2
# An overload fails all delegates at once, and the leader of a large cell cannot replace them. So
# a voter turns to it only after one failed delegate for each so many holders.
HOLDERS_PER_FAILURE = 24
# The substitute for the delegate of a large vote is the fastest of so many holders that answers.
SUBSTITUTE_CHOICE_COUNT = 16
SUBSTITUTE_PING_COUNT = 4
# Of those that lack the vote. The holders that this peer does not reach remain in every request.
MAX_WATCHED_HOLDER_COUNT = 3


class Uploader:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        epoch: Epoch,
        cell: Cell,
        codec: VectorCodec,
        disperser: Disperser,
        bases: UploadBases,
        late_delegates: LateDelegates,
        is_voting_ending: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._height = epoch.height
        self._member = epoch.registry.members[self._index]
        self._cell = cell
        self._codec = codec
        self._disperser = disperser
        self._bases = bases
        self._late_delegates = late_delegates
        self._pair: list[int] = []  # of late delegates, as of the first upload
        self._is_voting_ending = is_voting_ending
        self._delegate: int | None = None  # has been sent the vote
        self._session = 0  # with it, at that time
        self._arrival_time = math.inf  # of that upload, at the latest
        self._request_time = -math.inf  # of the last `DispersalRequest`
        self._redirection: DispersalRequest | None = None  # the last one, if it names lost holders
        self._stall_time = math.inf  # since when the connection to `_delegate` is stalled
        self._full_upload_delegate: int | None = None  # of the last upload, unless that was a delta
        self._failed_delegates: set[int] = set()  # reachable, but cut off from other holders
        # After a failed delegate: the leader, which reaches each holder that its admission needs.
        self._fallback: int | None = None
        self._is_returned = False  # a delegate has refused the vote, since its own link is slow
        self._upload_count = 0
        self._parts = PartSender(environment, self._member)
        self._has_version_8 = epoch.settings.cluster_version >= VERSION_8
        self._slice_bytes = 0  # the mean of the vote
        self._cut_off_time: float | None = None  # when it turned to itself, for lack of any holder
        self._awaited_holders: list[int] = []  # of the fragments that a leader has last missed
        self._upload_time = self._clock.now
        self._layout = epoch.layout

    @property
    def is_blocked(self) -> bool:
        """Whether this peer has failed to disperse its vote, and no reachable delegate is left."""
        return self._delegate == self._index and self._index in self._failed_delegates

    @property
    def is_late(self) -> bool:
        return bool(self._late_delegates.list_delegates())

    def ensure_upload(self, vote_id: VoteId, slices: list[bytes], vector: Vector | None) -> None:
        """Upload the vote, unless a reachable delegate has it. Repeat the call on every tick."""
        # Another upload costs another dispersal, so only a small vote is hedged, and not often.
        is_small, self._slice_bytes = is_worth_batching(slices), compute_slice_bytes(slices)
        is_hedged = self._upload_count <= MAX_HEDGED_UPLOAD_COUNT and is_replicated(
            max(map(len, slices)), len(slices)
        )
        if not self._upload_count:
            self._upload_time = self._clock.now
            if is_hedged and not self._detector.delays.is_uplink_overstated:
                self._pair = self._late_delegates.list_delegates()
        if self._has_delegate_returned():
            self._delegate = None
        if not is_hedged:
            self._check_connection()
        candidates = self._iterate_delegates(is_small)
        wait_start = self._upload_time if is_hedged and not self._has_delegate_survived() else None
        delegate = self._detector.select_peer(candidates, wait_start)
        assert delegate is not None  # the last candidate is this peer
        for holder in self._awaited_holders if delegate == self._index else ():
            self._detector.watch_peer(holder)
        if delegate == self._delegate:
            return
        if self._delegate is not None:  # it may not have received the vote
            # After a mass dropout, the next candidate has often been silent for seconds too.
            delegate = self._detector.select_peer(
                self._iterate_delegates(is_small), self._upload_time
            )
            assert delegate is not None
            if not (is_hedged and is_small):
                delegate = self._select_responder(delegate)
            if delegate is None or delegate == self._delegate:
                return
            self._bases.remove_base((self._index, self._delegate))
        self._delegate, self._session = delegate, self._detector.get_session(delegate)
        is_cut_off = delegate == self._index and needs_delegate(self._member, self._cell)
        self._cut_off_time = self._clock.now if is_cut_off else None
        upload = self._send_upload(delegate, Upload(self._height, vote_id, slices), vector)
        # A ping to the delegate waits behind the upload. The link may be slower than its hint, so
        # the ping delay doubles with each upload.
        seconds = self._estimate_seconds(upload)
        ping_delay_seconds = min(
            seconds * 2 ** min(self._upload_count, 10), self._timing.job_timeout_seconds
        )
        self._detector.delay_ping(delegate, ping_delay_seconds)
        if delegate != self._full_upload_delegate:  # a repetition must not postpone the timeout
            self._arrival_time = self._clock.now + ping_delay_seconds
        self._full_upload_delegate = delegate if upload.base_id is None else None
        self._upload_count += 1
        self._repeat_redirection(delegate)

    def continue_upload(self, previous: "Uploader") -> None:
        """After a checkpoint, the delegate of `previous` goes on; see running_uploads.py."""
        delegate = previous._delegate
        if delegate in (None, self._index) or len(previous._pair) == 2:
            return
        assert delegate is not None
        is_connected = previous._session == self._detector.get_session(delegate)
        is_fitting = previous._cell.slice_count == self._cell.slice_count
        if is_connected and is_fitting and delegate in self._cell.rule.members:
            self._delegate, self._session, self._upload_count = delegate, previous._session, 1
            self._arrival_time = previous._arrival_time
            self._parts = previous._parts

    def prepare_upload(self) -> None:
        """Call it on every check while this peer has no vote."""
        self._late_delegates.prepare_delegates()

    def list_first_delegates(self) -> list[int]:
        """Return the delegate of a small vote, and its standby."""
        return list(itertools.islice(self._iterate_delegates(is_small=True), 2))

    def handle_dispersal_request(self, leader: int, request: DispersalRequest) -> None:
        """Pass the request on. It follows the upload on one connection, so it cannot overtake."""
        self._detector.adopt_suspicions(request.unreachable)
        self._awaited_holders = list(request.placements.values())[:MAX_WATCHED_HOLDER_COUNT]
        self._redirection = request if len(request.unreachable) >= MIN_SILENT_COUNT else None
        self._exclude_request_gap()
        if (delegate := self._delegate) is None:
            return
        if delegate != leader and self._has_delegate_failed(delegate, request):
            self._failed_delegates.add(delegate)
            is_due = HOLDERS_PER_FAILURE * len(self._failed_delegates) >= len(self._cell.holders)
            self._fallback = leader if is_due and leader in self._cell.rule.members else None
            self.handle_upload_request(delegate, UploadRequest(self._height))
        elif delegate == self._index:
            self._cut_off_time = None
            self._disperser.handle_request(self._index, request)
        else:
            self._parts.forward_request(delegate, request)

    def handle_completion(self, sender: int, message: UploadComplete) -> None:
        self._parts.handle_completion(sender, message)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        if request.is_own:
            return
        self._bases.remove_base((self._index, sender))
        if sender == self._delegate:
            self._outbox.count_mark(Mark.VOTE_UPLOADED_AGAIN)
            is_returned = request.voter is None and sender == self._full_upload_delegate
            if is_returned and sender not in self._failed_delegates:
                self._failed_delegates.add(sender)
                self._is_returned = True
            self._delegate = None
            self._clock.schedule_check(self._clock.now)

    def _repeat_redirection(self, delegate: int) -> None:
        """The leader has sent it once, and the new `delegate` may not yet know the lost holders."""
        is_recent = self._clock.now < self._request_time + self._timing.ping_interval_seconds
        if self._redirection is not None and is_recent and delegate != self._index:
            self._parts.forward_request(delegate, self._redirection)

    def handle_slow_delegate(self, sender: int, _: SlowDelegateNotice) -> None:
        """All delegates may be slow. The last one disperses the vote on the leader's request."""
        if sender == self._delegate and self._upload_count <= MAX_HEDGED_UPLOAD_COUNT:
            self._failed_delegates.add(sender)
            self.handle_upload_request(sender, UploadRequest(self._height))

    def _send_upload(self, delegate: int, full_upload: Upload, vector: Vector | None) -> Upload:
        """Return the form that `delegate` gets. A late vote also goes to its partner."""
        self._parts.cancel_upload()
        upload, pair = self._encode_upload(delegate, full_upload, vector), self._pair
        seconds = self._estimate_seconds(upload)
        is_shared = not self._upload_count and len(pair) == 2 and delegate == pair[0]
        if is_shared and seconds < self._detector.hedge_timeout_seconds:
            copy = self._encode_upload(pair[1], full_upload, vector)
            # The copy would overtake the bytes that TCP sends only after a round trip.
            copy_time = self._clock.now + seconds * (upload.byte_count > INITIAL_WINDOW_BYTES)
            seconds = self._estimate_seconds(copy)
            lead = round(1000 * min(seconds, self._timing.job_timeout_seconds))
            self._outbox.send_message(
                delegate, replace(upload, split=DispersalSplit(pair[1], True, lead))
            )
            copy = replace(copy, split=DispersalSplit(delegate, False, lead))
            self._send_copy(pair[1], copy, copy_time)
        elif upload is full_upload and self._should_stream(delegate, upload, vector):
            self._parts.start_upload(delegate, upload)
        else:
            self._outbox.send_message(delegate, upload)
        for peer in pair:
            self._outbox.send_trailer(peer)
        return upload

    def _estimate_seconds(self, upload: Upload) -> float:
        member, delays = self._member, self._detector.delays
        if delays.is_uplink_overstated:
            member = replace(member, uplink_kbps=delays.measured_kbps)
        return estimate_upload_seconds(member, upload.byte_count)

    def _should_stream(self, delegate: int, upload: Upload, vector: Vector | None) -> bool:
        """Without `vector`, the slices are from the disk, so the delegate checks them first."""
        is_slow = has_low_bandwidth(self._member) and delegate != self._index
        is_divisible = len(upload.slices) > 1 and is_always_systematic(upload.slices)
        return self._has_version_8 and is_slow and is_divisible and vector is not None

    def _send_copy(self, partner: int, copy: Upload, time: float) -> None:
        if self._clock.now < time:
            self._clock.call_at(time, partial(self._send_copy, partner, copy, time))
        else:
            self._outbox.send_message(partner, copy)
            self._outbox.send_trailer(partner)

    def _encode_upload(self, delegate: int, upload: Upload, vector: Vector | None) -> Upload:
        if delegate == self._index or vector is None or not uses_bases(self._member, self._cell):
            return upload
        self._bases.check_session(
            route := (self._index, delegate), self._detector.get_session(delegate)
        )
        upload = self._bases.encode_upload(route, self._codec, upload, vector)
        self._bases.add_base(route, self._height, upload.vote_id, vector)
        return upload

    def _select_responder(self, delegate: int) -> int | None:
        """Return the first substitute that answers: a large upload to a silent one wastes seconds.

        `delegate` is the first that is not overdue. The upload has inflated the hedge timeout.
        """
        if delegate == self._index:
            return delegate
        detector, now, peers = self._detector, self._clock.now, self._list_responsive_delegates()
        start_time = now - self._timing.ping_interval_seconds
        if responders := [peer for peer in peers if detector.was_heard_since(peer, start_time)]:
            return responders[0]
        detector.ping_peers(peers)
        self._clock.schedule_check(now + self._timing.tick_interval_seconds / 4)
        return None

    def _list_responsive_delegates(self) -> list[int]:
        candidates = itertools.takewhile(self._index.__ne__, self._iterate_delegates(False))
        present = (peer for peer in candidates if peer not in self._detector.suspected)
        return list(itertools.islice(present, SUBSTITUTE_PING_COUNT))

    def _check_connection(self) -> None:
        """Leave a delegate whose connection is still stalled when another one has answered.

        That answer has waited in the same queue, so this peer's own link is not the cause.
        """
        detector, delegate, now = self._detector, self._delegate, self._clock.now
        if delegate is None or delegate in detector.suspected or not detector.is_stalled(delegate):
            self._stall_time = math.inf
            return
        others = [peer for peer in self._list_responsive_delegates() if peer != delegate]
        if self._stall_time == math.inf:
            self._stall_time = now
            detector.survey_peers(others)
        if now > self._stall_time + self._timing.ping_interval_seconds:
            return  # after an outage of this peer, TCP's backoff outlasts it
        if any(detector.get_heard_time(peer) > self._stall_time for peer in others):
            detector.record_stall(delegate)
        self._clock.schedule_check(now + self._timing.tick_interval_seconds / 4)

    def _has_delegate_survived(self) -> bool:
        """Then it has dispersed the vote, or has a backlog, to which a hedge would only add."""
        time = self._arrival_time + self._timing.pull_delay_seconds
        return self._delegate is not None and self._detector.was_heard_since(self._delegate, time)

    def _has_delegate_returned(self) -> bool:
        """Only the first two count: the first holder to return is the leader, for all voters."""
        detector, time = self._detector, self._cut_off_time
        if time is None or not any(
            detector.was_heard_since(peer, time) for peer in self._cell.holders
        ):
            return False
        candidates = iterate_delegates(self._layout, self._cell, self._height, self._index)
        delegates = (peer for peer in candidates if peer not in self._failed_delegates)
        return any(
            detector.watch_peer(peer) and detector.was_heard_since(peer, time)
            for peer in itertools.islice(delegates, 2)
        )

    def _exclude_request_gap(self) -> None:
        """A cell without a quorum sends no requests, and that time is no fault of the delegate."""
        gap = self._clock.now - max(self._arrival_time, self._request_time)
        self._arrival_time += max(0.0, gap - self._timing.max_retry_delay_seconds)
        self._request_time = self._clock.now

    def _has_delegate_failed(self, delegate: int, request: DispersalRequest) -> bool:
        """Return whether a leader that reaches most holders has long missed the vote."""
        is_leader_connected = 2 * len(request.unreachable) < len(self._cell.holders)
        timeout = self._timing.job_timeout_seconds  # it may only be overloaded
        if delegate == self._index:
            missed = (self._cell.rule.members & self._detector.suspected) - request.unreachable
            timeout = self._timing.takeover_delay_seconds if missed else math.inf
        elif delegate in request.unreachable:
            timeout = self._timing.takeover_delay_seconds
            # The allowance for this peer's own slow upload would delay its suspicion by seconds.
            start_time = self._clock.now - self._timing.ping_interval_seconds
            is_silent = not self._detector.was_heard_since(delegate, start_time)
            if is_silent and len(request.unreachable) >= MIN_SILENT_COUNT:
                timeout = 0
        return is_leader_connected and self._clock.now >= self._arrival_time + timeout

    def _is_slow_leader(self) -> bool:
        cell, kbps = self._cell, get_uplink_kbps(self._member)
        load = compute_leader_load(len(cell.holders) + len(cell.other_voters), kbps)
        return load > 1 and cell.get_first_leader(self._height) == self._index

    def _iterate_delegates(self, is_small: bool) -> Iterator[int]:
        if self._delegate is not None:
            yield self._delegate
        if self._fallback is not None:
            yield self._fallback
        yield from (peer for peer in self._pair if peer not in self._failed_delegates)
        candidates = iterate_delegates(
            self._layout, self._cell, self._height, self._index, self._slice_bytes
        )
        delegates = (peer for peer in candidates if peer not in self._failed_delegates)
        if needs_delegate(self._member, self._cell) or self._index in self._failed_delegates:
            if self._upload_count and not is_small:  # a slow holder needs seconds for its fragments
                get_rate = self._layout.placement.get_rate
                nearest = itertools.islice(delegates, SUBSTITUTE_CHOICE_COUNT)
                yield from sorted(nearest, key=lambda peer: -get_rate(peer).bit_length())
            yield from delegates
        elif self._is_slow_leader() or (
            self._detector.delays.is_uplink_overstated
            # Each declined upload of a larger vote would occupy the uplink for seconds.
            and is_replicated(self._slice_bytes, self._cell.slice_count)
        ):
            yield from itertools.islice((peer for peer in delegates if peer != self._index), 2)
        elif self._index in self._disperser.get_delegates(self._slice_bytes):
            yield from itertools.islice(delegates, 0 if self._is_returned else 2)
        elif is_small and self._is_voting_ending():
            # Fast holders have no capacity for every vote, but the round waits for the last ones.
            get_rate = self._layout.placement.get_rate
            nearest = itertools.islice(delegates, 2)
            yield from (peer for peer in nearest if get_rate(peer) >= 2 * get_rate(self._index))
        yield self._index
