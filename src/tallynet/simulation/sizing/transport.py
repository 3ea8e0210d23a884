"""The counterpart of the runtime's transport: Noise over TCP, on links without packet loss."""

import heapq
from collections import defaultdict
from dataclasses import dataclass
from typing import Protocol

from tallynet.protocol.messages.base import Message
from tallynet.runtime.framing import LENGTH_BYTES, MAX_CHUNK_BYTES, MAX_RECORD_BYTES
from tallynet.runtime.limits import TransportLimits
from tallynet.simulation.scheduler import Scheduler
from tallynet.simulation.sizing.link import HEADER_BYTES, MAX_PACKET_BYTES, Link

LIMITS = TransportLimits()
SEGMENT_BYTES = MAX_PACKET_BYTES - HEADER_BYTES
RECORD_OVERHEAD_BYTES = LENGTH_BYTES + MAX_RECORD_BYTES - MAX_CHUNK_BYTES
INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES
# A connection that is idle for one round trip plus this time restarts its slow start.
MIN_RETRANSMISSION_SECONDS = 0.2
# (IP bytes, packets) that each side sends in the TCP and Noise handshakes, which take 2 round trips
INITIATOR_HANDSHAKE = (419, 5)
RESPONDER_HANDSHAKE = (300, 4)


class Receiver(Protocol):
    def receive_frame(self, sender: int, messages: list[Message]) -> None: ...

    def report_failure(self, remote: int) -> None: ...

    def charge_handshake(self) -> None: ...


@dataclass(slots=True)
class TypeTraffic:
    """The frames that start with one type of message."""

    frame_count: int = 0
    byte_count: int = 0
    last_time: float = 0.0  # of the last delivery


class Wire:
    """What all transports of a fleet share."""

    def __init__(self, scheduler: Scheduler, is_loss_silent: bool) -> None:
        self.scheduler = scheduler
        self.is_loss_silent = is_loss_silent
        self.transports: list[Transport] = []
        self.traffic: defaultdict[type, TypeTraffic] = defaultdict(TypeTraffic)


class Transport:
    def __init__(self, wire: Wire, index: int, link: Link, receiver: Receiver) -> None:
        self.link = link
        self.is_running = True
        self.peak_connection_count = 0
        self._wire = wire
        self._scheduler = wire.scheduler
        self._index = index
        self._receiver = receiver
        self._use_times: dict[int, float] = {}  # by connected peer
        # By peer with a handshake in progress: the frames that wait, each with its size.
        self._queues: dict[int, list[tuple[list[Message], int]]] = {}
        # By peer, for frames of several segments: (start time, payload bytes, last departure).
        self._bursts: dict[int, tuple[float, int, float]] = {}
        self._is_eviction_scheduled = False

    def reset_counters(self) -> None:
        self.link.reset_counters()
        self.peak_connection_count = len(self._use_times)

    def stop(self) -> None:
        self.is_running = False
        if not self._wire.is_loss_silent:
            for peer in self._use_times:
                remote = self._wire.transports[peer]
                delay = self.link.delay + remote.link.delay
                self._scheduler.call_later(delay, remote._fail_connection, self._index)

    def resume(self) -> None:
        """Undo `stop`. Both ends of each earlier connection find that it has failed."""
        self.is_running = True
        for peer in [*self._use_times, *self._queues]:
            self._fail_connection(peer)
            self._wire.transports[peer]._expire_connection(self._index)

    def connect_peer(self, peer: int, time: float) -> None:
        """Start a handshake at `time`, unless there is a connection or a handshake."""
        if peer in self._use_times or peer in self._queues:
            return
        remote, now = self._wire.transports[peer], self._scheduler.now
        round_trip = 2 * (self.link.delay + remote.link.delay)
        self._queues[peer] = []
        if not remote.is_running:
            departure_time = self.link.send_packets(time, HEADER_BYTES, 1)
            delay = LIMITS.connect_timeout_seconds if self._wire.is_loss_silent else round_trip
            self._scheduler.call_later(departure_time + delay - now, self._fail_connection, peer)
            return
        remote._queues.setdefault(self._index, [])
        # Both directions are charged now, so the handshake waits once for the longest queue.
        end_time = 2 * round_trip + max(
            self.link.send_packets(time, *INITIATOR_HANDSHAKE),
            remote.link.send_packets(now, *RESPONDER_HANDSHAKE),
            self.link.receive_packets(now, RESPONDER_HANDSHAKE[0]),
            remote.link.receive_packets(now, INITIATOR_HANDSHAKE[0]),
        )
        self._scheduler.call_later(end_time - now, self._finish_handshake, remote)

    def send_frame(self, peer: int, messages: list[Message], frame_bytes: int, time: float) -> None:
        """Send `messages`, whose encoding has `frame_bytes`, at `time`."""
        if peer not in self._use_times:
            self.connect_peer(peer, time)
            self._queues[peer].append((messages, frame_bytes))
            return
        remote, link = self._wire.transports[peer], self.link
        self._use_times[peer] = time
        payload_bytes = frame_bytes + RECORD_OVERHEAD_BYTES * (1 + frame_bytes // MAX_CHUNK_BYTES)
        packet_count = -(-payload_bytes // SEGMENT_BYTES)
        byte_count = payload_bytes + packet_count * HEADER_BYTES
        departure_time = link.send_packets(time, byte_count, packet_count)
        delay = link.delay + remote.link.delay
        if packet_count > 1 or peer in self._bursts:
            departure_time = self._apply_slow_start(peer, payload_bytes, departure_time, 2 * delay)
        self._scheduler.call_later(
            departure_time + delay - self._scheduler.now,
            remote._receive_packets,
            self,
            messages,
            byte_count,
            packet_count,
        )

    def _apply_slow_start(
        self, peer: int, payload_bytes: int, departure_time: float, round_trip: float
    ) -> float:
        """Return when the last byte leaves, given a window that doubles in each round trip."""
        first_time = departure_time - payload_bytes * self.link.uplink_seconds_per_byte
        start_time, burst_bytes, last_time = self._bursts.get(peer, (first_time, 0, 0.0))
        if first_time > last_time + round_trip + MIN_RETRANSMISSION_SECONDS:
            start_time, burst_bytes = first_time, 0
        burst_bytes += payload_bytes
        round_trip_count = (burst_bytes // INITIAL_WINDOW_BYTES + 1).bit_length() - 1
        # The microsecond keeps the frames of a connection in order, despite rounding.
        last_time = max(
            departure_time, start_time + round_trip_count * round_trip, last_time + 1e-6
        )
        self._bursts[peer] = (start_time, burst_bytes, last_time)
        return last_time

    def _receive_packets(
        self, sender: "Transport", messages: list[Message], byte_count: int, packet_count: int
    ) -> None:
        now = self._scheduler.now
        if not self.is_running:
            if self._wire.is_loss_silent:
                timeout = LIMITS.unacknowledged_timeout_seconds
                self._scheduler.call_later(timeout, sender._expire_connection, self._index)
            return
        spread_seconds = byte_count * sender.link.uplink_seconds_per_byte
        delivery_time = self.link.receive_packets(now, byte_count, spread_seconds)
        acknowledgement_count = (packet_count + 1) // 2
        acknowledgement_bytes = acknowledgement_count * HEADER_BYTES
        self.link.send_packets(now, acknowledgement_bytes, acknowledgement_count)
        sender.link.receive_packets(now, acknowledgement_bytes)
        traffic = self._wire.traffic[type(messages[0])]
        traffic.frame_count += 1
        traffic.byte_count += byte_count + acknowledgement_bytes
        traffic.last_time = delivery_time
        if sender._index in self._use_times:
            self._use_times[sender._index] = now
        self._scheduler.call_later(delivery_time - now, self._deliver_frame, sender, messages)

    def _deliver_frame(self, sender: "Transport", messages: list[Message]) -> None:
        """No frame follows the reset of its connection."""
        if sender.is_running or sender._index in self._use_times:
            self._receiver.receive_frame(sender._index, messages)

    def _finish_handshake(self, remote: "Transport") -> None:
        for local, other in ((self, remote), (remote, self)):
            if local.is_running and (other.is_running or self._wire.is_loss_silent):
                local._establish_connection(other._index)
            else:
                local._fail_connection(other._index)

    def _establish_connection(self, peer: int) -> None:
        now = self._use_times[peer] = self._scheduler.now
        self.peak_connection_count = max(self.peak_connection_count, len(self._use_times))
        self._receiver.charge_handshake()
        for messages, frame_bytes in self._queues.pop(peer, ()):
            self.send_frame(peer, messages, frame_bytes, now)
        self._schedule_eviction()

    def _expire_connection(self, peer: int) -> None:
        if peer in self._use_times:
            self._fail_connection(peer)

    def _fail_connection(self, peer: int) -> None:
        self._use_times.pop(peer, None)
        self._queues.pop(peer, None)
        self._receiver.report_failure(peer)

    def _schedule_eviction(self) -> None:
        if len(self._use_times) > LIMITS.link_count and not self._is_eviction_scheduled:
            self._is_eviction_scheduled = True
            self._scheduler.call_later(LIMITS.minimum_idle_seconds, self._evict_connections)

    def _evict_connections(self) -> None:
        """Close the longest idle connections above the limit. Closing costs no time or bytes."""
        if not self.is_running:
            return
        self._is_eviction_scheduled, use_times = False, self._use_times
        idle_time = self._scheduler.now - LIMITS.minimum_idle_seconds
        candidates = [peer for peer, time in use_times.items() if time <= idle_time]
        peers = heapq.nsmallest(
            len(use_times) - LIMITS.link_count, candidates, key=use_times.__getitem__
        )
        for peer in peers:
            del use_times[peer]
            self._wire.transports[peer]._use_times.pop(self._index, None)
        self._schedule_eviction()
