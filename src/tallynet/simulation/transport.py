"""The counterpart of the runtime's transport: Noise over TCP, where a lost packet is a delay."""

import heapq
from collections import defaultdict
from typing import TYPE_CHECKING

from tallynet.runtime.framing import LENGTH_BYTES, MAX_CHUNK_BYTES, MAX_RECORD_BYTES
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.path_monitor import RECENT_ACKNOWLEDGEMENT_SECONDS, STALLED_TIMEOUT_COUNT
from tallynet.simulation.frames import (
    HANDSHAKE,
    RETRANSMISSION,
    Frame,
    Traffic,
    TypeTraffic,
    record_exchange,
)
from tallynet.simulation.link import HEADER_BYTES, MAX_PACKET_BYTES, Link
from tallynet.simulation.node import Process

if TYPE_CHECKING:
    from tallynet.simulation.network import Network

LIMITS = TransportLimits()
SEGMENT_BYTES = MAX_PACKET_BYTES - HEADER_BYTES
RECORD_OVERHEAD_BYTES = LENGTH_BYTES + MAX_RECORD_BYTES - MAX_CHUNK_BYTES
INITIAL_WINDOW_BYTES = 10 * SEGMENT_BYTES
# TCP's retransmission timeout is one round trip plus this time. An idle connection then restarts
# its slow start.
MIN_RETRANSMISSION_SECONDS = 0.2
SYN_TIMEOUT_SECONDS = 1.0
HANDSHAKE_SECONDS = 750e-6  # of CPU time, for each side
# (IP bytes, packets) that each side sends in the TCP and Noise handshakes, which take 2 round trips
INITIATOR_HANDSHAKE = (419, 5)
RESPONDER_HANDSHAKE = (300, 4)


class _Socket:
    """One end of a connection. The other end learns of its closing only from a packet."""

    __slots__ = (
        "arrival_time",
        "backlog",
        "burst",
        "has_lost_frames",
        "is_open",
        "keys",
        "peer",
        "remote",
        "use_time",
    )

    def __init__(self, peer: "Transport") -> None:
        self.peer = peer
        self.remote: _Socket | None = None  # None during the handshake
        self.is_open = True
        self.has_lost_frames = False  # on the connection that this one replaces
        # The frames that wait for the handshake, or for a retransmission to succeed.
        self.backlog: list[Frame] | None = []
        self.keys: tuple[int, ...] = ()  # of the large frames in transit
        self.use_time = self.arrival_time = 0.0
        self.burst = (0.0, 0, -1e9)  # slow start: (start time, payload bytes, last departure)


class Transport:
    def __init__(self, network: "Network", index: int, link: Link, accepts_inbound: bool) -> None:
        self.link = link
        self.process: Process | None = None
        self.is_silent = False  # if set, it sends and answers no packet until the next start
        self.partitions = 0  # a bit for each one; peers with equal values reach each other
        self.peak_connection_count = 0
        self.traffic: Traffic = defaultdict(TypeTraffic)
        self._network = network
        self._scheduler = network.scheduler
        self._index = index
        self._accepts_inbound = accepts_inbound
        self._max_link_count = (
            LIMITS.link_count if accepts_inbound else LIMITS.outbound_only_link_count
        )
        self._sockets: dict[int, _Socket] = {}
        self._is_eviction_scheduled = False

    def reset_counters(self) -> None:
        self.link.reset_counters()
        self.traffic = defaultdict(TypeTraffic)
        self.peak_connection_count = len(self._sockets)

    def list_connected_peers(self) -> list[int]:
        return list(self._sockets)

    def start(self, process: Process) -> None:
        self.process, self.is_silent = process, False

    def stop(self) -> None:
        sockets, self._sockets, self.process = self._sockets, {}, None
        for socket in sockets.values():
            socket.is_open = False
            self._send_reset(socket)

    def connect_peer(self, peer: int, time: float) -> _Socket | None:
        """Start a handshake at `time` if one is needed. Return None if `peer` cannot be dialled."""
        socket = self._sockets.get(peer)
        if socket is None and self.process is not None and self.process.can_dial(peer):
            socket = self._sockets[peer] = _Socket(self._network.transports[peer])
            self._send_syn(socket, time, time + LIMITS.connect_timeout_seconds)
        return socket

    def send_frame(self, peer: int, frame: Frame) -> None:
        socket = self._sockets.get(peer) or self.connect_peer(peer, frame.send_time)
        if socket is None:
            self._scheduler.call_later(0, self._report_failure, self.process, peer)
            return
        if frame.key is not None:
            if frame.key in socket.keys:
                return
            socket.keys += (frame.key,)
        if socket.backlog is None:
            self._transmit_frame(socket, frame, frame.send_time)
        else:
            socket.backlog.append(frame)

    def reset_connection(self, peer: int) -> None:
        """Report a failure to this peer's process, and reset the connection if there is one."""
        if (socket := self._sockets.get(peer)) is None:
            self._report_failure(self.process, peer)
        else:
            self._send_reset(socket)
            self._fail_socket(socket)

    def _can_reach(self, remote: "Transport") -> bool:
        if self.partitions != remote.partitions or self.is_silent or remote.is_silent:
            return False
        return not (self._network.cuts and self._network.is_cut(self._index, remote._index))

    def _can_connect(self, remote: "Transport") -> bool:
        return self._can_reach(remote) and remote._can_reach(self)

    def _is_any_lost(self, packet_count: int) -> bool:
        rate = self._network.delivery_rate
        return rate < 1 and self._network.random.random() >= rate**packet_count

    def _compute_round_trip(self, socket: _Socket) -> float:
        return 2 * (self.link.delay + socket.peer.link.delay)

    # Handshakes

    def _send_syn(self, socket: _Socket, time: float, deadline: float) -> None:
        remote, now = socket.peer, self._scheduler.now
        round_trip = self._compute_round_trip(socket)
        is_lost = not self._can_connect(remote) or self._is_any_lost(2)
        if is_lost or remote.process is None:
            self._charge_lost_packet(time, HEADER_BYTES, HANDSHAKE)
            if is_lost:
                delay = min(time + SYN_TIMEOUT_SECONDS, deadline) - now
                self._scheduler.call_later(delay, self._repeat_syn, socket, deadline)
            else:
                self._scheduler.call_later(time + round_trip - now, self._fail_socket, socket)
            return
        # Both directions are charged now, so the handshake waits once for the longest queue.
        end_time = 2 * round_trip + max(
            self.link.send_packets(time, *INITIATOR_HANDSHAKE),
            remote.link.send_packets(now, *RESPONDER_HANDSHAKE),
            self.link.receive_packets(now, RESPONDER_HANDSHAKE[0]),
            remote.link.receive_packets(now, INITIATOR_HANDSHAKE[0]),
        )
        if self._is_any_lost(3):  # the Noise messages
            end_time += round_trip + MIN_RETRANSMISSION_SECONDS
        exchange = ([(HANDSHAKE, 1.0)], INITIATOR_HANDSHAKE, RESPONDER_HANDSHAKE, end_time)
        record_exchange(self.traffic, remote.traffic, *exchange)
        self._scheduler.call_later(end_time - now, self._finish_handshake, socket, deadline)

    def _repeat_syn(self, socket: _Socket, deadline: float) -> None:
        if socket.is_open and socket.remote is None:
            if self._scheduler.now < deadline - 1e-6:
                self._send_syn(socket, self._scheduler.now, deadline)
            else:
                self._fail_socket(socket)

    def _finish_handshake(self, socket: _Socket, deadline: float) -> None:
        remote = socket.peer
        if not socket.is_open or socket.remote is not None:  # the remote side's dial was faster
            return
        if remote.process is None or not self._can_connect(remote):
            self._repeat_syn(socket, deadline)
            return
        other = remote._sockets.get(self._index)
        if other is None or other.remote is not None:
            other = remote._replace_socket(self)
        socket.remote, other.remote = other, socket
        self._establish_connection(socket)
        remote._establish_connection(other)

    def _replace_socket(self, remote: "Transport") -> _Socket:
        socket = _Socket(remote)
        if (previous := self._sockets.get(remote._index)) is not None:
            previous.is_open, socket.has_lost_frames = False, True
        self._sockets[remote._index] = socket
        return socket

    def _establish_connection(self, socket: _Socket) -> None:
        socket.use_time = self._scheduler.now
        self.peak_connection_count = max(self.peak_connection_count, len(self._sockets))
        assert self.process is not None
        self.process.charge_cpu(HANDSHAKE_SECONDS)
        self._send_backlog(socket)
        self._schedule_eviction()
        if socket.has_lost_frames:
            self._scheduler.call_later(
                0, self.process.add_event, self.process.peer.handle_reconnection, socket.peer._index
            )

    # Frames

    def _send_backlog(self, socket: _Socket) -> None:
        frames, socket.backlog = socket.backlog or [], None
        for frame in sorted(frames, key=lambda frame: frame.send_time):
            self._transmit_frame(socket, frame, self._scheduler.now)

    def _transmit_frame(self, socket: _Socket, frame: Frame, time: float) -> None:
        link, remote, frame_bytes = self.link, socket.peer, frame.byte_count
        socket.use_time = time
        payload_bytes = frame_bytes + RECORD_OVERHEAD_BYTES * (1 + frame_bytes // MAX_CHUNK_BYTES)
        packet_count = -(-payload_bytes // SEGMENT_BYTES)
        byte_count = payload_bytes + packet_count * HEADER_BYTES
        departure_time = link.send_packets(time, byte_count, packet_count)
        delay = link.delay + remote.link.delay
        if packet_count > 1:
            departure_time = self._apply_slow_start(socket, payload_bytes, departure_time)
        if self._is_any_lost(packet_count):
            # Later packets reveal a loss within a round trip; the last one needs the timeout.
            self._charge_lost_packet(time, byte_count // packet_count, RETRANSMISSION)
            is_last = self._network.random.random() * packet_count < 1
            departure_time += 2 * delay + is_last * MIN_RETRANSMISSION_SECONDS
        socket.arrival_time = self._network.compute_arrival_time(
            frame, departure_time + delay, socket.arrival_time
        )
        delay = socket.arrival_time - self._scheduler.now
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

    def _report_record(self, socket: _Socket) -> None:
        process = socket.peer.process
        if process and socket.remote and socket.remote.is_open and self._can_reach(socket.peer):
            process.add_event(process.peer.handle_activity, self._index)

    def _receive_packets(
        self, socket: _Socket, frame: Frame, byte_count: int, packet_count: int
    ) -> None:
        """The packets of this peer's `frame` have reached the remote side's downlink."""
        remote, other, now = socket.peer, socket.remote, self._scheduler.now
        assert other is not None
        if socket.backlog is not None:
            socket.backlog.append(frame)
        elif not self._can_reach(remote):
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
            count = (packet_count + 1) // 2
            acknowledgements = (count * HEADER_BYTES, count)
            remote.link.send_packets(now, *acknowledgements)
            self.link.receive_packets(now, acknowledgements[0])
            if self._network.is_counting_types:
                shares, packets = frame.compute_type_shares(), (byte_count, packet_count)
                record_exchange(
                    self.traffic, remote.traffic, shares, packets, acknowledgements, delivery_time
                )
            self._scheduler.call_later(delivery_time - now, self._deliver_frame, socket, frame)

    def _deliver_frame(self, socket: _Socket, frame: Frame) -> None:
        if frame.key is not None:
            socket.keys = tuple(key for key in socket.keys if key != frame.key)
        if socket.remote is not None and socket.remote.is_open:
            self._network.deliver_frame(self._index, socket.peer._index, frame)

    # Failures

    def _charge_lost_packet(self, time: float, byte_count: int, type_name: str) -> None:
        self.link.send_packets(time, byte_count, 1)
        self.traffic[type_name].sent_bytes += byte_count
        self.traffic[type_name].sent_packets += 1

    def _schedule_retransmission(self, socket: _Socket, count: int, deadline: float) -> None:
        delay = (self._compute_round_trip(socket) + MIN_RETRANSMISSION_SECONDS) * 2**count
        if count >= STALLED_TIMEOUT_COUNT and not self._accepts_inbound:  # see `PathMonitor`
            delay = LIMITS.path_check_seconds
        delay = min(delay, deadline - self._scheduler.now)
        self._scheduler.call_later(delay, self._retransmit_frames, socket, count + 1, deadline)

    def _retransmit_frames(self, socket: _Socket, count: int, deadline: float) -> None:
        now = self._scheduler.now
        if not socket.is_open or now >= deadline - 1e-6:
            self._fail_socket(socket)
        elif not self._can_reach(socket.peer):
            assert socket.backlog
            packet_bytes = min(socket.backlog[0].byte_count + HEADER_BYTES, MAX_PACKET_BYTES)
            self._charge_lost_packet(now, packet_bytes, RETRANSMISSION)
            self._schedule_retransmission(socket, count, deadline)
        elif count > STALLED_TIMEOUT_COUNT and not self._accepts_inbound:
            self._replace_silent_connections()
        else:
            self._send_backlog(socket)

    def _replace_silent_connections(self) -> None:
        now = self._scheduler.now
        for socket in list(self._sockets.values()):
            is_idle = now > socket.use_time + RECENT_ACKNOWLEDGEMENT_SECONDS
            if socket.remote is not None and (is_idle or socket.backlog):
                deadline = now + LIMITS.connect_timeout_seconds
                self._send_syn(self._replace_socket(socket.peer), now, deadline)

    def _fail_socket(self, socket: _Socket) -> None:
        if socket.is_open:
            socket.is_open = False
            del self._sockets[socket.peer._index]
            self._report_failure(self.process, socket.peer._index)

    def _report_failure(self, process: Process | None, peer: int) -> None:
        if process is not None:
            self._network.report_failure(process, peer)

    def _send_reset(self, socket: _Socket) -> None:
        """The reset follows the frames that are in transit."""
        if socket.remote is not None and self._can_reach(remote := socket.peer):
            now = self._scheduler.now
            time = max(now + self.link.delay + remote.link.delay, socket.arrival_time + 1e-6)
            self._scheduler.call_later(time - now, remote._receive_reset, socket.remote)

    def _receive_reset(self, socket: _Socket) -> None:
        now = self._scheduler.now
        delay = self.link.receive_packets(now, HEADER_BYTES) - now
        self._scheduler.call_later(delay, self._fail_socket, socket)

    def _schedule_eviction(self) -> None:
        if len(self._sockets) > self._max_link_count and not self._is_eviction_scheduled:
            self._is_eviction_scheduled = True
            self._scheduler.call_later(LIMITS.minimum_idle_seconds, self._evict_connections)

    def _evict_connections(self) -> None:
        """Close the longest idle connections above the limit. Closing costs no time or bytes."""
        self._is_eviction_scheduled = False
        idle_time = self._scheduler.now - LIMITS.minimum_idle_seconds
        candidates = [
            (socket.use_time, peer, socket, other)
            for peer, socket in self._sockets.items()
            if (other := socket.remote) is not None
            and max(socket.use_time, socket.arrival_time, other.arrival_time) <= idle_time
            and socket.peer._accepts_inbound
            and not (socket.backlog or other.backlog)
        ]
        excess_count = len(self._sockets) - self._max_link_count
        for _, peer, socket, other in heapq.nsmallest(excess_count, candidates):
            socket.is_open = False
            del self._sockets[peer]
            if other.is_open and self._can_reach(socket.peer):
                other.is_open = False
                del socket.peer._sockets[self._index]
        self._schedule_eviction()
