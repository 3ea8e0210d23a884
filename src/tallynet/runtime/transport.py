"""Delivers frames to peers by index, in order, over connections that it opens on demand.

Both peers may dial at once. The lower index then defers its response, so that its own connection
is established first, and the higher index abandons its dial, which has carried no frame yet. If
that takes too long, or packets are reordered, both connections can be established. Each side then
keeps sending on its first one.

A second connection can also mean that the remote side has lost the first. The link id in the
handshake distinguishes the two cases: a peer draws a new one whenever its connections fail.

A link id starts with the id of its process. A process whose connection another one has replaced has
normally exited. If it dials again, two processes share a key, and it is told to fall silent.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.frames import LARGE_FRAME_BYTES
from tallynet.protocol.roles.gateway.rate_limiter import RateLimiter
from tallynet.runtime.connection import Connection, TrafficCounters
from tallynet.runtime.dialer import CONNECT_ERRORS, Dialer
from tallynet.runtime.event_loop import start_server
from tallynet.runtime.fair_share import get_address_group, select_oldest_entry
from tallynet.runtime.framing import LENGTH_BYTES, MAX_CHUNK_BYTES, MAX_FRAME_BYTES
from tallynet.runtime.gateway.shared_port import SharedPort
from tallynet.runtime.handshake import EXCLUSION_REASONS, Authenticator, Exclusion
from tallynet.runtime.hosts import find_own_addresses, is_loopback_host, list_listen_addresses
from tallynet.runtime.limits import TransportLimits, count_evictable_links
from tallynet.runtime.listen_options import SocketAddress
from tallynet.runtime.logs import log_info, log_warning
from tallynet.runtime.noise_ik import TAG_BYTES
from tallynet.runtime.path_monitor import STALLED_TIMEOUT_COUNT, PathMonitor
from tallynet.runtime.tasks import start_background_task
from tallynet.runtime.transfer_monitor import (
    MAX_UNMONITORED_LINK_COUNT,
    SlowTransfer,
    TransferMonitor,
)

LISTEN_BACKLOG = 1_024
_ID_BYTES = 4  # of each half of a link id
_REPLACED_PROCESS_COUNT = 8  # remembered for each link
_UNDIALABLE = "the peer is not connected and cannot be dialled"


def _get_process_id(connection: Connection) -> bytes:
    return connection.remote_link_id[:_ID_BYTES]


@dataclass(slots=True)
class _Link:
    """All connections with one remote peer."""

    peer: int
    link_id: bytes
    established: list[Connection] = field(default_factory=list)  # the first one carries our frames
    dial: Connection | None = None
    answered: list[Connection] = field(default_factory=list)  # inbound, not confirmed yet
    deferred: list[Connection] = field(default_factory=list)  # inbound, waiting for `dial` to end
    queue: list[bytes] = field(default_factory=list)  # frames that wait for a connection
    queued_bytes: int = 0
    last_use_time: float = field(default_factory=time.monotonic)
    is_dialable: bool = False  # as of its last handshake
    has_lost_frames: bool = False  # possibly, on a connection that is being replaced
    replaced_process_ids: tuple[bytes, ...] = ()

    def count_unsent_bytes(self) -> int:
        return self.queued_bytes + (
            self.established[0].get_queued_bytes() if self.established else 0
        )

    def count_incomplete_frame_bytes(self) -> int:
        return sum(connection.count_incomplete_frame_bytes() for connection in self.established)


class Transport:
    """`deliver_frame(peer, frame)` may raise `WireError`, which closes that peer's connections.

    `report_failure(peer, is_refused)` means that the peer is unreachable and that frames may have
    been lost. With `is_refused`, its host has refused a dial.
    `report_reconnection(peer)` means that frames may have been lost, but the peer is reachable.
    `report_activity(peer)` means that a long frame is arriving, which delays the peer's others.
    `report_delay(transfer)` is repeated while a slow link delays the frames to or from a peer.
    `contacts` can be dialled before the registry lists them.
    """

    def __init__(
        self,
        authenticator: Authenticator,
        deliver_frame: Callable[[int, bytes], None],
        report_failure: Callable[[int, bool], None],
        report_reconnection: Callable[[int], None],
        report_activity: Callable[[int], None],
        report_delay: Callable[[SlowTransfer], None],
        limits: TransportLimits,
        contacts: Iterable[Member] = (),
    ) -> None:
        self.authenticator = authenticator
        self.limits = limits
        self.counters = TrafficCounters()
        self.exclusion: Exclusion | None = None  # as another peer has reported it
        self._process_id = os.urandom(_ID_BYTES)
        self._deliver_frame = deliver_frame
        self._report_failure = report_failure
        self._report_reconnection = report_reconnection
        self._report_activity = report_activity
        self._transfers = TransferMonitor(authenticator.member.index, report_delay)
        self._contacts = {contact.index: contact for contact in contacts}
        self._links: dict[int, _Link] = {}
        is_dialable = authenticator.member.is_dialable
        self._max_link_count = limits.link_count if is_dialable else limits.outbound_only_link_count
        self._unsent_bytes_bound = 0  # the sum over all links is at most this
        self._incomplete_frame_bytes_bound = 0  # likewise
        self._next_dial_time = -math.inf
        self._inbound_handshakes: dict[Connection, str] = {}  # the address group; oldest first
        self._failure_limiter = RateLimiter(
            "failed handshakes", limits.failed_handshakes_per_second, limits.failed_handshake_burst
        )
        self._warm_up_queue: dict[int, None] = {}  # peers for `connect_peer`, oldest first
        self._warm_up_links: list[_Link] = []  # those that it is dialling
        self._dialer = Dialer([], is_source_required=True)
        self._monitor: PathMonitor | None = None
        self._monitor_task: asyncio.Task[None] | None = None
        self._servers: list[asyncio.Server] = []
        self._eviction_timer: asyncio.TimerHandle | None = None
        self._is_suspended = False

    async def start(
        self,
        listen_port: int | None = None,
        bound: SocketAddress | None = None,
        shared_port: SharedPort | None = None,
    ) -> None:
        """With `bound`, the registered host can be that of a load balancer."""
        member, members = self.authenticator.member, self.authenticator.get_membership().table
        accept: Callable[[], asyncio.Protocol] = partial(Connection, self)
        if shared_port is not None:
            accept = partial(shared_port.create_protocol, accept)
        host, port = bound or (member.host, listen_port or member.port)
        try:
            addresses = (
                list_listen_addresses(host)
                if bound
                else find_own_addresses(member, members.values())
            )
            self._dialer = Dialer(addresses, member.is_dialable and bound is None)
            if member.is_dialable:
                if all(map(is_loopback_host, addresses)) and not is_loopback_host(host):
                    log_warning("listening_on_loopback", host=host, address=addresses[0])
                for address in addresses:
                    self._servers.append(await start_server(accept, address, port, LISTEN_BACKLOG))
        except OSError as error:
            raise OperatorError(
                f"peer {member.index} cannot listen on {host}:{port}: {error}"
            ) from error
        if not member.is_dialable:
            self._monitor = monitor = PathMonitor(
                self._list_connections, self._can_connect, self._replace_connections
            )
            self._monitor_task = start_background_task(
                monitor.check_periodically(self.limits.path_check_seconds)
            )

    def close(self) -> None:
        self.suspend_traffic()
        for server in self._servers:
            server.close()
        for pending in (self._eviction_timer, self._monitor_task):
            if pending is not None:
                pending.cancel()

    def suspend_traffic(self) -> None:
        """Close every connection, refuse new ones and discard frames, until `resume_traffic`."""
        self._is_suspended = True
        for link in list(self._links.values()):
            self._delete_link(link)
        for connection in self._inbound_handshakes:
            connection.abort()
        self._inbound_handshakes.clear()

    def resume_traffic(self) -> None:
        self._is_suspended = False

    def count_connections(self) -> int:
        return len(self._list_connections())

    def is_stalled(self, peer: int) -> bool:
        """Return whether the host of `peer` has let TCP's retransmission timer expire."""
        link = self._links.get(peer)
        if link is None or not link.established:
            return False
        return link.established[0].read_tcp_state().timeout_count > 0

    def connect_peer(self, peer: int) -> None:
        """Open a connection to `peer` before it is needed, if that is possible."""
        self._warm_up_queue[peer] = None
        self._start_warm_up_dials()

    def send_frame(self, peer: int, frame: bytes, is_heartbeat: bool = False) -> None:
        """Send `frame`, which is not empty, after all earlier frames to `peer`.

        A large frame is dropped if an equal one is still in transit.
        """
        if self._is_suspended or (peer not in self._links and self._is_dialling_delayed()):
            return
        if self._monitor is not None and not is_heartbeat:
            self._monitor.extend_checks()
        self._unsent_bytes_bound += len(frame) + LENGTH_BYTES + TAG_BYTES
        link = self._links.get(peer) or self._ensure_link(peer)
        now = time.monotonic()
        if self._monitor is None and now >= link.last_use_time + self.limits.path_check_seconds:
            self._replace_stalled_connection(link)
        link.last_use_time = now
        self.counters.sent_frames += 1
        sender = link.established[0] if link.established else None
        free_bytes = self.limits.queued_bytes_per_peer - link.count_unsent_bytes()
        if len(frame) > min(MAX_FRAME_BYTES, free_bytes):
            self._fail_link(link, f"a frame of {len(frame)} bytes exceeds the send queue's limit")
        elif sender and not sender.is_closing:
            self._write_frame(sender, frame)
        else:
            link.queue.append(frame)
            link.queued_bytes += len(frame)
            self._advance_link(link)
            if link.dial is not None:
                self._transfers.watch_connection(link.dial, len(frame) > LARGE_FRAME_BYTES)
        if self._unsent_bytes_bound > (limit := self.limits.total_queued_bytes):
            self._unsent_bytes_bound = self._fail_largest_buffers(
                _Link.count_unsent_bytes, limit, "send queue"
            )

    def send_if_connected(self, peer: int, frame: bytes) -> None:
        link = self._links.get(peer)
        if link is not None and link.established and not link.established[0].is_closing:
            self.send_frame(peer, frame)

    def disconnect_revoked_peers(self) -> None:
        """Apply a change of the registry."""
        for link in list(self._links.values()):
            connections = (*link.established, *link.answered, *link.deferred, link.dial)
            keys = {connection.remote_public_key for connection in connections if connection}
            if any(self.authenticator.check_revoked(link.peer, key) for key in keys):
                self._delete_link(link)

    def handle_accept(self, connection: Connection) -> None:
        group = get_address_group(connection.remote_address)
        if self._is_suspended or self._failure_limiter.get_delay(group, time.monotonic()) > 0:
            connection.abort()
            return
        self._inbound_handshakes[connection] = group
        if len(self._inbound_handshakes) > self.limits.inbound_handshake_count:
            oldest = select_oldest_entry(self._inbound_handshakes)
            oldest.abort()
            self.handle_end(oldest, "too many inbound handshakes")

    def handle_request(self, connection: Connection) -> None:
        link = self._ensure_link(connection.peer)
        if _get_process_id(connection) in link.replaced_process_ids:
            log_warning("duplicate_key", remote=link.peer)
            connection.refuse_request(EXCLUSION_REASONS["duplicate_key"])
        has_priority = self.authenticator.member.index < link.peer
        if has_priority and link.dial is not None and link.dial.is_connected:
            link.deferred.append(connection)
            delay = self.limits.response_delay_seconds
            asyncio.get_running_loop().call_later(delay, self._answer_deferred, link)
        else:
            link.answered.append(connection)
            connection.send_response(link.link_id)

    def handle_established(self, connection: Connection) -> None:
        link = self._links[connection.peer]
        link.last_use_time = time.monotonic()
        if connection is link.dial:
            link.dial = None
        else:
            link.answered.remove(connection)
            del self._inbound_handshakes[connection]
            self._abort_dial(link)
        self._record_process(link, connection)
        if link.established and link.established[0].remote_link_id != connection.remote_link_id:
            self._abort_established(link)  # the remote side has lost them; it is not a failure
            link.has_lost_frames = True
        link.established.append(connection)
        link.is_dialable = self._find_dialable_member(link.peer) is not None
        if not link.is_dialable:
            connection.enable_keepalive()
        self._advance_link(link)
        if len(self._links) > self.limits.peak_link_count:
            self._evict_links(self.limits.peak_link_count, idle_seconds=0)
        self._schedule_eviction()
        self._start_warm_up_dials()
        if link.has_lost_frames:
            link.has_lost_frames = False
            self._report_reconnection(link.peer)

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        self._links[connection.peer].last_use_time = time.monotonic()
        self.counters.received_frames += 1
        self._deliver_frame(connection.peer, frame)

    def handle_partial_frame(self, connection: Connection) -> None:
        self._links[connection.peer].last_use_time = time.monotonic()
        self._report_activity(connection.peer)
        self._incomplete_frame_bytes_bound += MAX_CHUNK_BYTES
        if self._incomplete_frame_bytes_bound > (limit := self.limits.total_incomplete_frame_bytes):
            self._incomplete_frame_bytes_bound = self._fail_largest_buffers(
                _Link.count_incomplete_frame_bytes, limit, "incomplete frame"
            )

    def handle_partial_read(self, connection: Connection) -> None:
        if connection not in self._inbound_handshakes:
            self._transfers.watch_connection(connection, is_large=True)

    def handle_exclusion(self, exclusion: Exclusion) -> None:
        self.exclusion = exclusion
        self._next_dial_time = time.monotonic() + self.limits.excluded_dial_delay_seconds

    def handle_close_request(self, connection: Connection) -> None:
        self._close_link(self._links[connection.peer])

    def handle_end(self, connection: Connection, failure: str | None) -> None:
        if (group := self._inbound_handshakes.pop(connection, None)) is not None:
            self._failure_limiter.charge_token(group, time.monotonic())
        if (link := self._links.get(connection.peer)) is None:
            return
        if connection in link.established and failure is not None:
            # No dial can confirm the exit of an outbound-only peer, so its FIN counts as a refusal.
            self._fail_link(link, failure, connection.has_received_eof and not link.is_dialable)
            return
        if connection is link.dial:
            link.dial = None
            if not (link.answered or link.deferred):
                self._fail_link(link, str(failure), connection.is_refused)
                return
            self._answer_deferred(link)  # the remote side's dial can still deliver the queue
            return
        for connections in (link.established, link.answered, link.deferred):
            if connection in connections:
                connections.remove(connection)
        self._advance_link(link)

    def _write_frame(self, connection: Connection, frame: bytes) -> None:
        connection.send_frame(frame)
        has_many_links = len(self._links) > MAX_UNMONITORED_LINK_COUNT
        self._transfers.watch_connection(connection, len(frame) > LARGE_FRAME_BYTES, has_many_links)

    def _generate_link_id(self) -> bytes:
        return self._process_id + os.urandom(_ID_BYTES)

    def _record_process(self, link: _Link, current: Connection) -> None:
        """Make the process of `current` that of the remote peer."""
        process_id = _get_process_id(current)
        # The late confirmation of a process that has exited must not replace its successor.
        for connection in [c for c in link.answered if _get_process_id(c) != process_id]:
            connection.abort()
            link.answered.remove(connection)
            del self._inbound_handshakes[connection]
        # Until one is registered, devices with different keys can have one index.
        replaced = [
            c for c in link.established[:1] if c.remote_public_key == current.remote_public_key
        ]
        known_ids = (*map(_get_process_id, replaced), *link.replaced_process_ids)
        replaced_ids = tuple(known_id for known_id in known_ids if known_id != process_id)
        link.replaced_process_ids = replaced_ids[:_REPLACED_PROCESS_COUNT]

    def _ensure_link(self, peer: int) -> _Link:
        if peer not in self._links:
            self._links[peer] = _Link(peer, self._generate_link_id())
        return self._links[peer]

    def _is_dialling_delayed(self) -> bool:
        return time.monotonic() < self._next_dial_time

    def _find_dialable_member(self, peer: int) -> Member | None:
        if self._is_dialling_delayed():
            return None
        membership = self.authenticator.get_membership()
        member = membership.members.get(peer) or self._contacts.get(peer)
        is_dialable = member is not None and member.is_dialable
        return member if is_dialable and peer not in membership.removed else None

    def _list_connections(self) -> list[Connection]:
        return [connection for link in self._links.values() for connection in link.established]

    async def _can_connect(self, peer: int) -> bool:
        """Return whether a new TCP connection to `peer` succeeds. It is closed at once."""
        if (member := self._find_dialable_member(peer)) is None:
            return False
        try:
            addresses = await self._dialer.resolver.resolve_host(member.host)
            async with asyncio.timeout(self.limits.connect_timeout_seconds):
                (await self._dialer.connect_socket(addresses, member.port)).close()
        except CONNECT_ERRORS:
            return False
        return True

    def _replace_stalled_connection(self, link: _Link) -> None:
        """After a partition, a dial succeeds within a second, and TCP's backoff takes up to 6."""
        if (
            link.established
            and not (self._transfers.is_congested or link.established[0].is_known_delivered)
            and link.established[0].read_tcp_state().timeout_count > STALLED_TIMEOUT_COUNT
            and self._find_dialable_member(link.peer) is not None
        ):
            log_info("connection_failed", remote=link.peer, reason="retransmissions are unanswered")
            self._redial_link(link)

    def _replace_connections(self, connections: list[Connection], reason: str) -> None:
        log_warning("connections_replaced", count=len(connections), reason=reason)
        for peer in {connection.peer for connection in connections}:
            self._redial_link(self._links[peer])

    def _redial_link(self, link: _Link) -> None:
        """The new link id makes the remote side replace its connection too."""
        self._abort_established(link)
        link.link_id, link.has_lost_frames = self._generate_link_id(), True
        self._start_dial(link)
        self._advance_link(link)

    def _fail_largest_buffers(
        self, count_bytes: Callable[[_Link], int], limit_bytes: int, buffer_name: str
    ) -> int:
        """Bring the exact sum of `count_bytes` over all links within the limit, and return it."""
        links = sorted(self._links.values(), key=count_bytes)
        total_bytes = sum(map(count_bytes, links))
        reason = f"it has the longest {buffer_name}, and all exceed {limit_bytes} bytes"
        while total_bytes > limit_bytes:
            total_bytes -= count_bytes(link := links.pop())
            self._fail_link(link, reason)
        return total_bytes

    def _advance_link(self, link: _Link) -> None:
        """Send the queue, or obtain a connection for it, or forget a link that has no use."""
        if link.established:
            if not link.established[0].is_closing:
                for frame in link.queue:
                    self._write_frame(link.established[0], frame)
                link.queue.clear()
                link.queued_bytes = 0
        elif link.queue:
            self._start_dial(link)
            if not (link.dial or link.answered):
                self._fail_link(link, _UNDIALABLE)
        elif not (link.dial or link.answered or link.deferred):
            del self._links[link.peer]

    def _start_warm_up_dials(self) -> None:
        links = self._warm_up_links = [link for link in self._warm_up_links if link.dial]
        while self._warm_up_queue and len(links) < self.limits.warm_up_dial_count:
            del self._warm_up_queue[peer := next(iter(self._warm_up_queue))]
            if not self._is_suspended and self._find_dialable_member(peer) is not None:
                link = self._ensure_link(peer)
                if not (link.established or link.answered):
                    self._start_dial(link)
                    links.append(link)

    def _start_dial(self, link: _Link) -> None:
        if link.dial is None and (member := self._find_dialable_member(link.peer)) is not None:
            link.dial = Connection(self)
            link.dial.dial_peer(member, link.link_id, self._dialer)

    def _answer_deferred(self, link: _Link) -> None:
        for connection in link.deferred:
            connection.send_response(link.link_id)
        link.answered += link.deferred
        link.deferred.clear()

    def _abort_dial(self, link: _Link) -> None:
        if link.dial is not None:
            link.dial.abort()
            link.dial = None

    def _abort_established(self, link: _Link) -> None:
        for connection in link.established:
            connection.abort()
        link.established.clear()

    def _fail_link(self, link: _Link, reason: str, is_refused: bool = False) -> None:
        """Inbound handshakes continue, because they may come from the peer's next process."""
        self._abort_dial(link)
        self._abort_established(link)
        link.queue.clear()
        link.queued_bytes = 0
        link.link_id = self._generate_link_id()
        self._answer_deferred(link)
        self._advance_link(link)
        if reason != _UNDIALABLE:  # the normal state of an outbound-only peer
            self.counters.failures += 1
            log_info("connection_failed", remote=link.peer, reason=reason)
        self._start_warm_up_dials()
        self._report_failure(link.peer, is_refused)

    def _delete_link(self, link: _Link) -> None:
        self._abort_dial(link)
        self._abort_established(link)
        for connection in (*link.answered, *link.deferred):
            connection.abort()
            del self._inbound_handshakes[connection]
        link.deferred.clear()
        del self._links[link.peer]

    def _close_link(self, link: _Link) -> None:
        for connection in link.established:
            connection.close_gracefully()

    def _schedule_eviction(self) -> None:
        if self._eviction_timer is None and len(self._links) > self._max_link_count:
            self._eviction_timer = asyncio.get_running_loop().call_later(
                self.limits.minimum_idle_seconds, self._evict_idle_links
            )

    def _evict_idle_links(self) -> None:
        self._eviction_timer = None
        self._evict_links(self._max_link_count, self.limits.minimum_idle_seconds)
        self._schedule_eviction()

    def _evict_links(self, link_count: int, idle_seconds: float) -> None:
        """Close the least recently used links above `link_count` that are idle for that long."""
        idle_time = time.monotonic() - idle_seconds
        open_links = [
            link
            for link in self._links.values()
            if link.established and not link.established[0].is_closing
        ]
        # A peer that cannot be dialled keeps its connection, which is the only way to reach it.
        dialable = sorted(
            (link for link in open_links if link.is_dialable), key=lambda link: link.last_use_time
        )
        for link in dialable[: count_evictable_links(link_count, len(open_links), len(dialable))]:
            if link.last_use_time <= idle_time and not link.established[0].get_queued_bytes():
                self._close_link(link)
