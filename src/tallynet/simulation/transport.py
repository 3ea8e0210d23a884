"""The counterpart of the runtime's transport: Noise over TCP, where a lost packet is a delay."""

import heapq
from collections import defaultdict
from collections.abc import Sized
from dataclasses import dataclass, field
from random import Random
from typing import Protocol

from tallynet.protocol.messages.frames import TRAILER_FRAME
from tallynet.protocol.messages.frames_in_transit import FramesInTransit
from tallynet.runtime.framing import LENGTH_BYTES, MAX_CHUNK_BYTES, MAX_RECORD_BYTES
from tallynet.runtime.limits import TransportLimits, count_evictable_links
from tallynet.runtime.path_monitor import RECENT_ACKNOWLEDGEMENT_SECONDS, STALLED_TIMEOUT_COUNT
from tallynet.runtime.transfer_monitor import (
    CHECK_INTERVAL_SECONDS,
    MAX_UNMONITORED_LINK_COUNT,
    MIN_DELAY_SECONDS,
    MIN_LATE_CONNECTION_COUNT,
)
from tallynet.simulation.frames import Frame
from tallynet.simulation.link import HEADER_BYTES, MAX_PACKET_BYTES, Link
from tallynet.simulation.node import Process
from tallynet.simulation.scheduler import Scheduler

LIMITS = TransportLimits()
SEGMENT_BYTES = MAX_PACKET_BYTES - HEADER_BYTES
RECORD_OVERHEAD_BYTES = LENGTH_BYTES + MAX_RECORD_BYTES - MAX_CHUNK_BYTES
INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES
# TCP's retransmission timeout is one round trip plus this time. An idle connection then restarts
# its slow start.
MIN_RETRANSMISSION_SECONDS = 0.2
SYN_TIMEOUT_SECONDS = 1.0
# (IP bytes, packets) that each side sends in the TCP and Noise handshakes, which take 2 round trips
INITIATOR_HANDSHAKE = (419, 5)
RESPONDER_HANDSHAKE = (300, 4)
TRAILER_BYTES = HEADER_BYTES + RECORD_OVERHEAD_BYTES + len(TRAILER_FRAME)
# They are listed like message types.
HANDSHAKE, RETRANSMISSION, TRAILER = "(handshake)", "(retransmission)", "(trailer)"

# By message type and one of `TRAFFIC_COLUMNS`. TCP acknowledgements count for the type that they
# acknowledge.
Traffic = defaultdict[tuple[str, str], float]
TRAFFIC_COLUMNS = ("frames out", "frames in", "packets out", "KB out", "KB in")


@dataclass(slots=True, eq=False)
class _Socket:
    """One end of a connection. The other end learns of its closing only from a packet."""

    peer: "Transport"
    remote: "_Socket | None" = None  # None during the handshake
    is_open: bool = True
    has_lost_frames: bool = False  # on the connection that this one replaces
    # The frames that wait for the handshake, or for a retransmission to succeed.
    backlog: list[Frame] | None = field(default_factory=list)
    in_transit: FramesInTransit = field(default_factory=FramesInTransit)
    timeout_count: int = 0  # of consecutive retransmissions
    written_bytes: int = 0
    delivered_bytes: int = 0
    use_time: float = 0.0
    arrival_time: float = 0.0
    check_time: float = 0.0  # the earliest for the next report of a slow transfer
    burst: tuple[float, int, float] = (0, 0, -1e9)  # slow start: start, bytes, last departure


class Medium(Protocol):
    """What a transport needs of the network between the links."""

    scheduler: Scheduler
    random: Random
    delivery_rate: float
    is_counting_types: bool
    delivery_times: dict[str, float]
    transports: dict[int, "Transport"]
    path_mtus: dict[int, int]
    max_frame_bytes: int

    @property
    def cuts(self) -> Sized: ...
    def is_cut(self, source: int, destination: int, packet_bytes: int) -> bool: ...
    def compute_arrival_time(
        self, frame: Frame, link_time: float, previous_time: float
    ) -> float: ...
    def deliver_frame(self, source: int, destination: int, frame: Frame) -> None: ...
    def fail_connection(self, source: int, destination: int) -> None: ...
    def report_failure(
        self, process: Process | None, peer: int, is_refused: bool = False
    ) -> None: ...


class Transport:
    def __init__(self, network: Medium, index: int, link: Link, is_dialable: bool) -> None:
        self.link = link
        self.process: Process | None = None
        self.is_silent = False  # if set, it sends and answers no packet until the next start
        self.peak_connection_count = 0
        self.traffic: Traffic = defaultdict(float)
        self._network = network
        self._scheduler = network.scheduler
        self.index = index
        self._is_dialable = is_dialable
        self._max_link_count = LIMITS.link_count if is_dialable else LIMITS.outbound_only_link_count
        self._sockets: dict[int, _Socket] = {}
        self._is_eviction_scheduled = False
        self._late_departures: dict[int, float] = {}  # by peer: when its last late frame leaves

    def reset_counters(self) -> None:
        self.link.reset_counters()
        self.traffic = defaultdict(float)
        self.peak_connection_count = len(self._sockets)

    def start(self, process: Process) -> None:
        self.process, self.is_silent = process, False

    def stop(self) -> None:
        sockets, self._sockets, self.process = self._sockets, {}, None
        for socket in sockets.values():
            socket.is_open = False
            self._send_reset(socket, is_refused=not self._is_dialable)

    def suspend(self, is_silent: bool) -> None:
        """Like `stop`, but the process is paused, and later finds that its connections failed."""
        for peer in self._sockets:
            self._network.report_failure(self.process, peer)
        self.is_silent = is_silent
        self.stop()

    def is_stalled(self, peer: int) -> bool:
        return (socket := self._sockets.get(peer)) is not None and socket.timeout_count > 0

    def connect_peer(self, peer: int) -> _Socket | None:
        """Start a handshake if one is needed. Return None if `peer` cannot be dialled."""
        socket = self._sockets.get(peer)
        if socket is None and self.process is not None and self.process.can_dial(peer):
            socket = self._sockets[peer] = _Socket(self._network.transports[peer])
            self._send_syn(socket, self._scheduler.now + LIMITS.connect_timeout_seconds)
        return socket

    def send_frame(self, peer: int, frame: Frame) -> None:
        if len(frame.data) > self._network.max_frame_bytes:
            self._network.fail_connection(self.index, peer)
            return
        socket = self._sockets.get(peer)
        is_stalled = socket is not None and socket.timeout_count > STALLED_TIMEOUT_COUNT
        if is_stalled and self._is_dialable and self.process and self.process.can_dial(peer):
            self._redial_peer(self._network.transports[peer])
        if (socket := self.connect_peer(peer)) is None:
            self._scheduler.call_later(0, self._network.report_failure, self.process, peer)
        elif not socket.in_transit.contains_frame(frame.data, lambda: socket.delivered_bytes):
            socket.written_bytes += len(frame.data)
            socket.in_transit.add_frame(frame.data, socket.written_bytes)
            if socket.backlog is None:
                self._transmit_frame(socket, frame)
            else:
                socket.backlog.append(frame)

    def reset_connection(self, peer: int) -> None:
        """Report a failure to this peer's process, and reset the connection if there is one."""
        if (socket := self._sockets.get(peer)) is None:
            self._network.report_failure(self.process, peer)
        else:
            self._send_reset(socket)
            self._fail_socket(socket)

    def _can_reach(self, remote: "Transport", packet_bytes: int = HEADER_BYTES) -> bool:
        if self.is_silent or remote.is_silent:
            return False
        network = self._network
        return not (network.cuts and network.is_cut(self.index, remote.index, packet_bytes))

    def _can_deliver(self, remote: "Transport", frame: Frame) -> bool:
        packet_bytes = min(len(frame.data) + HEADER_BYTES, MAX_PACKET_BYTES)
        mtu = self._network.path_mtus.get(remote.index, MAX_PACKET_BYTES)
        return packet_bytes <= mtu and self._can_reach(remote, packet_bytes)

    def _can_connect(self, remote: "Transport") -> bool:
        return self._can_reach(remote) and remote._can_reach(self)

    def _is_any_lost(self, packet_count: int) -> bool:
        rate = self._network.delivery_rate
        return rate < 1 and self._network.random.random() >= rate**packet_count

    def _compute_round_trip(self, socket: _Socket) -> float:
        return 2 * (self.link.delay + socket.peer.link.delay)

    # Handshakes

    def _send_syn(self, socket: _Socket, deadline: float) -> None:
        remote, now = socket.peer, self._scheduler.now
        round_trip = self._compute_round_trip(socket)
        if not self._can_connect(remote) or self._is_any_lost(2):
            self._send_lost_packet(HANDSHAKE, HEADER_BYTES)
            delay = min(SYN_TIMEOUT_SECONDS, deadline - now)
            self._scheduler.call_later(delay, self._repeat_syn, socket, deadline)
        elif remote.process is None:
            self._send_lost_packet(HANDSHAKE, HEADER_BYTES)
            self._scheduler.call_later(round_trip, self._fail_socket, socket, True)
        else:  # Both directions are charged now, so the handshake waits once for the longest queue.
            end_time = 2 * round_trip + max(
                self.link.send_packets(now, *INITIATOR_HANDSHAKE),
                remote.link.send_packets(now, *RESPONDER_HANDSHAKE),
                self.link.receive_packets(now, RESPONDER_HANDSHAKE[0]),
                remote.link.receive_packets(now, INITIATOR_HANDSHAKE[0]),
            )
            if self._is_any_lost(3):  # the Noise messages
                end_time += round_trip + MIN_RETRANSMISSION_SECONDS
            self._count_traffic(remote, {HANDSHAKE: 1}, INITIATOR_HANDSHAKE, RESPONDER_HANDSHAKE)
            self._scheduler.call_later(end_time - now, self._finish_handshake, socket, deadline)

    def _repeat_syn(self, socket: _Socket, deadline: float) -> None:
        if socket.is_open and socket.remote is None:
            if self._scheduler.now < deadline - 1e-6:
                self._send_syn(socket, deadline)
            else:
                self._fail_socket(socket)

    def _finish_handshake(self, socket: _Socket, deadline: float) -> None:
        remote = socket.peer
        if not socket.is_open or socket.remote is not None:  # the remote side's dial was faster
            return
        if remote.process is None or not self._can_connect(remote):
            self._repeat_syn(socket, deadline)
            return
        other = remote._sockets.get(self.index)
        if other is None or other.remote is not None:
            other = remote._replace_socket(self)
        socket.remote, other.remote = other, socket
        self._establish_connection(socket)
        remote._establish_connection(other)

    def _replace_socket(self, remote: "Transport") -> _Socket:
        socket = _Socket(remote)
        if (previous := self._sockets.get(remote.index)) is not None:
            previous.is_open, socket.has_lost_frames = False, True
        self._sockets[remote.index] = socket
        return socket

    def _establish_connection(self, socket: _Socket) -> None:
        socket.use_time = self._scheduler.now
        self.peak_connection_count = max(self.peak_connection_count, len(self._sockets))
        self._send_backlog(socket)
        self._schedule_eviction()
        if len(self._sockets) > LIMITS.peak_link_count:
            self._close_connections(LIMITS.peak_link_count, self._scheduler.now)
        self._scheduler.call_later(0, self._report_handshake, self.process, socket)

    def _report_handshake(self, process: Process | None, socket: _Socket) -> None:
        assert process is not None
        process.report_handshake()
        if socket.has_lost_frames:
            process.add_event("reconnection", process.peer.handle_reconnection, socket.peer.index)

    # Frames

    def _send_backlog(self, socket: _Socket) -> None:
        frames, socket.backlog, socket.timeout_count = socket.backlog or [], None, 0
        for frame in sorted(frames, key=lambda frame: frame.send_time):
            self._transmit_frame(socket, frame)

    def _transmit_frame(self, socket: _Socket, frame: Frame) -> None:
        link, remote, frame_bytes = self.link, socket.peer, len(frame.data)
        socket.use_time = now = self._scheduler.now
        payload_bytes = frame_bytes + RECORD_OVERHEAD_BYTES * (1 + frame_bytes // MAX_CHUNK_BYTES)
        packet_count = -(-payload_bytes // SEGMENT_BYTES)
        byte_count = payload_bytes + packet_count * HEADER_BYTES
        departure_time = link.send_packets(now, byte_count, packet_count)
        if departure_time > now + MIN_DELAY_SECONDS:
            self._record_late_frame(remote.index, departure_time)
        delay = link.delay + remote.link.delay
        if packet_count > 1:
            departure_time = self._apply_slow_start(socket, payload_bytes, departure_time)
        if frame.has_trailer:
            for source, destination, size in (
                (self, remote, TRAILER_BYTES),
                (remote, self, HEADER_BYTES),
            ):
                source._send_lost_packet(TRAILER, size)  # its arrival is no event
                destination.link.received_bytes += size
                destination.traffic[TRAILER, "KB in"] += size / 1000
        if self._is_any_lost(packet_count):
            # Later packets reveal a loss within a round trip; the last one needs the timeout.
            self._send_lost_packet(RETRANSMISSION, byte_count // packet_count)
            is_last = self._network.random.random() * packet_count < 1
            timeout = delay if frame.has_trailer else MIN_RETRANSMISSION_SECONDS  # as measured
            departure_time += 2 * delay + is_last * timeout
        self._schedule_checks(socket, frame, departure_time)
        socket.arrival_time = self._network.compute_arrival_time(
            frame, departure_time + delay, socket.arrival_time
        )
        delay = socket.arrival_time - now
        for offset in range(MAX_CHUNK_BYTES, frame_bytes, MAX_CHUNK_BYTES):
            self._scheduler.call_later(delay * offset / frame_bytes, self._report_record, socket)
        self._scheduler.call_later(
            delay, self._receive_packets, socket, frame, byte_count, packet_count
        )

    def _apply_slow_start(self, socket: _Socket, payload_bytes: int, departure: float) -> float:
        """Return when the last byte leaves, given a window that doubles in each round trip."""
        round_trip = self._compute_round_trip(socket)
        first_time = departure - payload_bytes * self.link.uplink_seconds_per_byte
        start_time, burst_bytes, last_time = socket.burst
        if first_time > last_time + round_trip + MIN_RETRANSMISSION_SECONDS:
            start_time, burst_bytes = first_time, 0
        burst_bytes += payload_bytes
        round_trip_count = (burst_bytes // INITIAL_WINDOW_BYTES + 1).bit_length() - 1
        last_time = max(departure, start_time + round_trip_count * round_trip, last_time)
        socket.burst = (start_time, burst_bytes, last_time)
        return last_time

    def _schedule_checks(self, socket: _Socket, frame: Frame, end_time: float) -> None:
        """Do the work of `TransferMonitor` for a frame that a link queues until `end_time`."""
        now = self._scheduler.now
        while (time := max(socket.check_time, now + MIN_DELAY_SECONDS)) < end_time:
            socket.check_time = time + CHECK_INTERVAL_SECONDS
            self._scheduler.call_later(time - now, self._report_delay, socket, frame, time - now)

    def _report_delay(self, socket: _Socket, frame: Frame, seconds: float) -> None:
        if not (socket.is_open and self._can_deliver(socket.peer, frame)) or socket.backlog:
            return
        observers = [(self.process, socket.peer.index, False)]
        if len(frame.data) > SEGMENT_BYTES:
            observers.append((socket.peer.process, self.index, True))
        for process, peer, is_inbound in observers:
            if process is not None:
                process.add_event(
                    "delay", process.peer.handle_transfer_delay, peer, seconds, is_inbound, False
                )

    def _record_late_frame(self, peer: int, departure_time: float) -> None:
        if not self._late_departures:
            self._scheduler.call_later(MIN_DELAY_SECONDS, self._check_overload, MIN_DELAY_SECONDS)
        self._late_departures[peer] = departure_time

    def _check_overload(self, seconds: float) -> None:
        """Report an overload that has lasted `seconds`, like `TransferMonitor`."""
        now, process = self._scheduler.now, self.process
        self._late_departures = {p: t for p, t in self._late_departures.items() if t > now}
        has_many_links = len(self._sockets) > MAX_UNMONITORED_LINK_COUNT
        if process and has_many_links and len(self._late_departures) >= MIN_LATE_CONNECTION_COUNT:
            process.add_event(
                "delay", process.peer.handle_transfer_delay, self.index, seconds, False, False
            )
            seconds += CHECK_INTERVAL_SECONDS
        if self._late_departures:
            self._scheduler.call_later(CHECK_INTERVAL_SECONDS, self._check_overload, seconds)

    def _report_record(self, socket: _Socket) -> None:
        process = socket.peer.process
        if process and socket.remote and socket.remote.is_open and self._can_reach(socket.peer):
            process.add_event("activity", process.peer.handle_activity, self.index)

    def _receive_packets(
        self, socket: _Socket, frame: Frame, byte_count: int, packet_count: int
    ) -> None:
        """The packets of this peer's `frame` have reached the remote side's downlink."""
        remote, other, now = socket.peer, socket.remote, self._scheduler.now
        assert other is not None
        if socket.backlog is not None:
            socket.backlog.append(frame)
        elif not self._can_deliver(remote, frame):
            socket.backlog = [frame]
            deadline = now + LIMITS.unacknowledged_timeout_seconds
            self._schedule_retransmission(socket, 0, deadline)
        elif not other.is_open:
            delay = self.link.delay + remote.link.delay
            self._scheduler.call_later(delay, self._fail_socket, socket)
        else:
            other.use_time = now
            spread_seconds = byte_count * self.link.uplink_seconds_per_byte
            delivery_time = remote.link.receive_packets(now, byte_count, spread_seconds)
            self._schedule_checks(socket, frame, delivery_time)
            count = (packet_count + 1) // 2
            acknowledgements = (count * HEADER_BYTES, count)
            remote.link.send_packets(now, *acknowledgements)
            self.link.receive_packets(now, acknowledgements[0])
            if self._network.is_counting_types:
                shares, packets = frame.compute_type_shares(), (byte_count, packet_count)
                self._count_traffic(remote, shares, packets, acknowledgements)
                self._network.delivery_times.update(dict.fromkeys(shares, delivery_time))
            self._scheduler.call_later(delivery_time - now, self._deliver_frame, socket, frame)

    def _deliver_frame(self, socket: _Socket, frame: Frame) -> None:
        socket.delivered_bytes += len(frame.data)
        if socket.remote is not None and socket.remote.is_open:
            self._network.deliver_frame(self.index, socket.peer.index, frame)

    def _count_traffic(
        self,
        remote: "Transport",
        type_shares: dict[str, float],
        request: tuple[int, int],
        response: tuple[int, int],
    ) -> None:
        """`request` and `response` are the (bytes, packets) from this peer and from `remote`."""
        for name, share in type_shares.items():
            self.traffic[name, "frames out"] += share
            remote.traffic[name, "frames in"] += share
            for source, destination, packets in ((self, remote, request), (remote, self, response)):
                source.traffic[name, "packets out"] += share * packets[1]
                source.traffic[name, "KB out"] += share * packets[0] / 1000
                destination.traffic[name, "KB in"] += share * packets[0] / 1000

    # Failures

    def _send_lost_packet(self, type_name: str, byte_count: int) -> None:
        self.link.send_packets(self._scheduler.now, byte_count)
        self.traffic[type_name, "KB out"] += byte_count / 1000
        self.traffic[type_name, "packets out"] += 1

    def _schedule_retransmission(self, socket: _Socket, count: int, deadline: float) -> None:
        socket.timeout_count = count
        delay = (self._compute_round_trip(socket) + MIN_RETRANSMISSION_SECONDS) * 2**count
        if count >= STALLED_TIMEOUT_COUNT and not self._is_dialable:  # see `PathMonitor`
            delay = LIMITS.path_check_seconds
        delay = min(delay, deadline - self._scheduler.now)
        self._scheduler.call_later(delay, self._retransmit_frames, socket, count + 1, deadline)

    def _retransmit_frames(self, socket: _Socket, count: int, deadline: float) -> None:
        now = self._scheduler.now
        assert socket.backlog
        is_path_checked = count > STALLED_TIMEOUT_COUNT and not self._is_dialable
        if not socket.is_open or now >= deadline - 1e-6:
            self._fail_socket(socket)
        elif is_path_checked and self._can_reach(socket.peer):
            self._replace_silent_connections()  # a handshake also passes an MTU black hole
        elif not self._can_deliver(socket.peer, socket.backlog[0]):
            packet_bytes = min(len(socket.backlog[0].data) + HEADER_BYTES, MAX_PACKET_BYTES)
            self._send_lost_packet(RETRANSMISSION, packet_bytes)
            self._schedule_retransmission(socket, count, deadline)
        else:
            self._send_backlog(socket)

    def _replace_silent_connections(self) -> None:
        now = self._scheduler.now
        for socket in list(self._sockets.values()):
            is_idle = now > socket.use_time + RECENT_ACKNOWLEDGEMENT_SECONDS
            if socket.remote is not None and (is_idle or socket.backlog):
                self._redial_peer(socket.peer)

    def _redial_peer(self, remote: "Transport") -> None:
        deadline = self._scheduler.now + LIMITS.connect_timeout_seconds
        self._send_syn(self._replace_socket(remote), deadline)

    def _fail_socket(self, socket: _Socket, is_refused: bool = False) -> None:
        if socket.is_open:
            socket.is_open = False
            del self._sockets[socket.peer.index]
            self._network.report_failure(self.process, socket.peer.index, is_refused)

    def _send_reset(self, socket: _Socket, is_refused: bool = False) -> None:
        """The reset follows the frames that are in transit."""
        if socket.remote is not None and self._can_reach(remote := socket.peer):
            now = self._scheduler.now
            time = max(now + self.link.delay + remote.link.delay, socket.arrival_time + 1e-6)
            self._scheduler.call_later(time - now, remote._receive_reset, socket.remote, is_refused)

    def _receive_reset(self, socket: _Socket, is_refused: bool) -> None:
        now = self._scheduler.now
        delay = self.link.receive_packets(now, HEADER_BYTES) - now
        self._scheduler.call_later(delay, self._fail_socket, socket, is_refused)

    def _schedule_eviction(self) -> None:
        if len(self._sockets) > self._max_link_count and not self._is_eviction_scheduled:
            self._is_eviction_scheduled = True
            self._scheduler.call_later(LIMITS.minimum_idle_seconds, self._evict_connections)

    def _evict_connections(self) -> None:
        self._is_eviction_scheduled = False
        idle_time = self._scheduler.now - LIMITS.minimum_idle_seconds
        self._close_connections(self._max_link_count, idle_time)
        self._schedule_eviction()

    def _close_connections(self, max_count: int, idle_time: float) -> None:
        """Close the longest idle ones, if unused since `idle_time`. It costs no time or bytes."""
        candidates = [
            (socket.use_time, peer, socket, other)
            for peer, socket in self._sockets.items()
            if (other := socket.remote) is not None
            and max(socket.use_time, socket.arrival_time, other.arrival_time) <= idle_time
            and socket.peer._is_dialable
            and not (socket.backlog or other.backlog)
        ]
        dialable_count = sum(socket.peer._is_dialable for socket in self._sockets.values())
        excess_count = count_evictable_links(max_count, len(self._sockets), dialable_count)
        for _, peer, socket, other in heapq.nsmallest(excess_count, candidates):
            socket.is_open = False
            del self._sockets[peer]
            if other.is_open and self._can_reach(socket.peer):
                other.is_open = False
                del socket.peer._sockets[self.index]
