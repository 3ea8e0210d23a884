"""Queues fragments by holder, and sends them at the rate of the uplink."""

import itertools
import math
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import Fragment, StoreFragments
from tallynet.protocol.placement.delegation import (
    INITIAL_WINDOW_BYTES,
    PACKET_OVERHEAD_BYTES,
    is_worth_batching,
)
from tallynet.protocol.placement.placement import LOW_BANDWIDTH_KBPS, MAX_KBPS, has_low_bandwidth
from tallynet.protocol.records.cell_log import VoteId

# Fragments go out over many connections at once, so TCP's congestion control does not limit their
# sum. Dispersal is therefore paced by the registered uplink rate, and runs ahead of the link by at
# most one burst. See journal/decisions/dispersal.md.
BURST_BYTES = 48_000
BURST_SECONDS = 0.25
# TCP repeats the last of several segments after two round trips (a tail loss probe), so large
# fragments must not queue for longer than one. Nor must a backlog, or the voters would take their
# delegate's late pongs for a failure, and upload again. A short burst costs more wake-ups.
SHORT_BURST_SECONDS = 0.05
# The fraction of the rate for messages. The rest is for the headers of further segments, and for
# the acknowledgements and receipts of the fragments that arrive meanwhile.
UPLINK_FRACTION = 0.88
# The queue for a holder grows with the voters. A message ends with the fragment that reaches this.
MAX_MESSAGE_BYTES = 2**20


@dataclass(eq=False)
class Dispersal:
    voter: int
    vote_id: VoteId
    fragments: list[bytes]
    is_late: bool = False  # the round probably waits for it
    unsent_indices: set[int] = field(default_factory=set)  # those that are left to its partner
    queued_count: int = 0
    request_time: float = math.inf  # of its voter's first `DispersalRequest` that found it sent
    blocked_time: float = math.inf  # since when each such request has named a suspected holder
    sent_time: float = -math.inf  # when its last fragment has left the uplink, by the hint
    # The same by (fragment index, holder); infinite while it is queued.
    sent_times: dict[tuple[int, int], float] = field(default_factory=dict)
    copies: set[tuple[int, int]] = field(default_factory=set)  # (fragment index, other holder)


# By holder, in the order of sending: the fragments, by index, that it gets in one message.
_Queue = dict[int, list[tuple[Dispersal, int]]]


class _Transmission(NamedTuple):
    expiry: float
    holder: int
    session: int
    message: StoreFragments


def _take_message(queue: _Queue, max_bytes: int) -> tuple[int, list[tuple[Dispersal, int]]]:
    """Remove the fragments of one message. Any others for its holder move to the queue's end."""
    items = queue.pop(holder := next(iter(queue)))
    sizes = itertools.accumulate(len(dispersal.fragments[index]) for dispersal, index in items)
    count = 1 + sum(1 for _ in itertools.takewhile(max_bytes.__gt__, sizes))
    if count < len(items):
        queue[holder] = items[count:]
    return holder, items[:count]


class FragmentSender:
    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._height = epoch.height
        self._member = epoch.registry.members[environment.identity.index]
        self._slice_count = epoch.layout.slice_count
        self._queue: _Queue = {}
        self._replica_queue: _Queue = {}  # an admission does not wait for it
        self._transmissions: deque[_Transmission] = deque()  # the recent ones, oldest first
        self._sessions: set[tuple[int, int]] = set()  # it includes their holders and sessions
        self._idle_time = -math.inf  # when the uplink has sent all earlier fragments, by the hint
        self._is_step_scheduled = False
        self.is_ended = False  # by the height's decision, or by a proposal for the closed cell

    @property
    def is_idle(self) -> bool:
        return not (self._queue or self._replica_queue) and self._clock.now >= self._idle_time

    def queue_copy(
        self, dispersal: Dispersal, fragment_index: int, holder: int, is_replica: bool = False
    ) -> bool:
        """Queue a fragment for another holder than its own. Return False if that has been done."""
        if is_new := (fragment_index, holder) not in dispersal.copies:
            dispersal.copies.add((fragment_index, holder))
            self.queue_fragment(dispersal, fragment_index, holder, is_replica)
        return is_new

    def queue_fragment(
        self, dispersal: Dispersal, fragment_index: int, holder: int, is_replica: bool = False
    ) -> None:
        dispersal.queued_count += 1
        dispersal.sent_times[fragment_index, holder] = math.inf
        queue = self._replica_queue if is_replica else self._queue
        queue.setdefault(holder, []).append((dispersal, fragment_index))

    def check_timeouts(self) -> None:
        if self._transmissions:
            self._repeat_lost_messages()
        if self._queue or self._replica_queue:
            self._send_fragments()

    def _repeat_lost_messages(self) -> None:
        """A connection that the other side has dropped fails at its first use, so send again."""
        while self._transmissions and self._clock.now > self._transmissions[0].expiry:
            self._transmissions.popleft()
        if all(self._detector.get_session(peer) == session for peer, session in self._sessions):
            return
        transmissions, self._transmissions, self._sessions = self._transmissions, deque(), set()
        for item in transmissions:
            if self._clock.now > item.expiry:
                continue
            if self._detector.get_session(item.holder) == item.session:
                self._transmissions.append(item)
                self._sessions.add((item.holder, item.session))
            else:
                self._outbox.send_message(item.holder, item.message)

    def _send_fragments(self) -> None:
        if self.is_ended:
            return
        now = self._clock.now
        kbps: float = self._member.uplink_kbps
        # Left to TCP, the fragments would delay a thin uplink's receipts and pongs by minutes.
        is_thin = has_low_bandwidth(self._member)
        if self._detector.delays.is_uplink_overstated:
            kbps, is_thin = self._detector.delays.measured_kbps, True
        # A stated rate may be too high, which only large fragments turn into a long queue.
        next_items = next(iter((self._queue or self._replica_queue).values()))
        next_fragments = [d.fragments[i] for d, i in next_items]
        is_trusted = kbps and (is_thin or len(next_fragments[0]) <= INITIAL_WINDOW_BYTES)
        probe = None if is_trusted else self._detector.uplink
        if probe is not None and 0 < probe.kbps < LOW_BANDWIDTH_KBPS:
            kbps, is_thin = probe.kbps / UPLINK_FRACTION, True  # it is the rate of the messages
        # A measurement of `MAX_KBPS` is only a lower bound.
        seconds_per_byte = 0 if kbps in (0, MAX_KBPS) else 8 / 1000 / UPLINK_FRACTION / kbps
        max_bytes = INITIAL_WINDOW_BYTES if seconds_per_byte else MAX_MESSAGE_BYTES
        burst_seconds = SHORT_BURST_SECONDS
        if self._idle_time <= now and is_worth_batching(next_fragments):
            burst_seconds = max(BURST_SECONDS, BURST_BYTES * seconds_per_byte)
        self._idle_time = max(self._idle_time, now)
        while (
            queue := self._queue or self._replica_queue
        ) and self._idle_time < now + burst_seconds:
            if probe is not None and probe.check_first_message():
                return
            holder, items = _take_message(queue, max_bytes)
            fragments = [Fragment(d.voter, d.vote_id, i, d.fragments[i]) for d, i in items]
            message = StoreFragments(self._height, fragments)
            self._outbox.send_message(holder, message)
            # The tally needs every slice, whereas an admission can spare some fragments.
            if any(d.is_late and i < self._slice_count for d, i in items):
                self._outbox.send_trailer(holder)
            if holder not in self._detector.suspected:
                expiry = now + self._detector.hedge_timeout_seconds
                session = self._detector.get_session(holder)
                self._transmissions.append(_Transmission(expiry, holder, session, message))
                self._sessions.add((holder, session))
            byte_count = PACKET_OVERHEAD_BYTES + sum(len(fragment.data) for fragment in fragments)
            if probe and byte_count > INITIAL_WINDOW_BYTES and holder != self._member.index:
                probe.add_message(holder, byte_count)
            unpaced_bytes = 0 if is_thin else max(0, len(fragments[-1].data) - INITIAL_WINDOW_BYTES)
            self._idle_time += (byte_count - unpaced_bytes) * seconds_per_byte
            for dispersal, index in items:
                dispersal.queued_count -= 1
                dispersal.sent_time = dispersal.sent_times[index, holder] = self._idle_time
        if queue and not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._clock.call_at(self._idle_time - SHORT_BURST_SECONDS / 2, self._continue_sending)

    def _continue_sending(self) -> None:
        """A large vote takes hundreds of steps, so none runs the other components' checks."""
        self._is_step_scheduled = False
        if self._queue or self._replica_queue:
            self._send_fragments()
