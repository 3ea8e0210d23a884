"""Connects two servers through other peers, the *forwarders*, to carry votes over an abort.

A holder of an aborted attempt may be silent only towards the new holders, while phones or other
servers reach it. So a search also pings it through those, and uses the first that brings an answer.
If none does, the cell's leader looks for a longer route; see route_discovery.py.
The failure detector ignores these messages: a tunnel gives no peer a role.

Neither end sees the votes of other tunnels in a forwarder's queue. So waits allow for them
once a tunnel is *verified*: it carries full-sized packets, and its server is at this height.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.path_checks import PADDING
from tallynet.protocol.environment.route_discovery import RouteDiscovery
from tallynet.protocol.environment.tunnel_cipher import TunnelCipher
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.dispersal import EvidenceReply, EvidenceRequest
from tallynet.protocol.messages.links import MAX_HOP_COUNT, Ping, Pong, Route, TunnelFrame
from tallynet.protocol.messages.tallying import FragmentsReply, FragmentsRequest
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.tally.packing import compute_packed_size

# The pings of one interval are divided among the silent servers.
PINGS_PER_INTERVAL = 32
MIN_PINGS_PER_SERVER = 2
# A ping arrives through many forwarders at once, and each answer is padded.
MAX_PONGS_PER_TICK = 3
# The interval is this share of the duration of the silence, up to the carry timeout.
PING_BACKOFF_SHARE = 0.5
# Of a forwarder with 32 kbit/s that sends each vote twice.
MIN_FORWARDED_BYTES_PER_SECOND = 2_000

_REQUEST_TYPES = (EvidenceRequest, FragmentsRequest)
_PAYLOAD_TYPES = (*_REQUEST_TYPES, EvidenceReply, FragmentsReply)


@dataclass
class _Tunnel:
    route: Route = ()  # empty while none is known
    has_pong: bool = False
    is_verified: bool = False
    receive_time: float = -math.inf
    ping_time: float = -math.inf  # of the next pings
    silence_time: float = math.inf  # of the first unanswered ping
    discovery_time: float = -math.inf  # the earliest for the next flood
    tried_forwarders: set[int] = field(default_factory=set)
    pong_times: list[float] = field(default_factory=list)  # of this peer's recent answers

    @property
    def is_confirmed(self) -> bool:
        return bool(self.route) and self.silence_time == math.inf


class Tunnels:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        cipher: TunnelCipher,
        get_height: Callable[[], int],
        get_registry: Callable[[], Registry],
        tag_message: Callable[[Message], Message],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._cipher = cipher
        self._settings = environment.identity.settings
        self._get_height = get_height
        self._get_registry = get_registry
        self._tag_message = tag_message
        self._tunnels: defaultdict[int, _Tunnel] = defaultdict(_Tunnel)  # by remote server
        self.transfer_time = -math.inf  # when a long frame from a forwarder last advanced
        self.discovery = RouteDiscovery(
            environment, detector, get_height, get_registry, self._get_active_route, self._add_route
        )

    def probe_servers(self, servers: PeerSet) -> PeerSet:
        """Ping the suspected `servers` through forwarders. Call it on every tick of a wait.

        Return those that have a tunnel, or whose pings have not timed out yet.
        """
        servers &= self._detector.suspected & self._get_registry().servers
        count = max(MIN_PINGS_PER_SERVER, PINGS_PER_INTERVAL // max(1, len(servers)))
        return PeerSet.from_indices([peer for peer in servers if self._probe_server(peer, count)])

    def discover_routes(self, servers: PeerSet) -> None:
        """Have the whole fleet look for the probed `servers` that stay silent, with a backoff."""
        timing, now, due_servers = self._timing, self._clock.now, []
        for server in servers & self._detector.suspected:
            tunnel = self._tunnels[server]
            silence_seconds = now - tunnel.silence_time
            if silence_seconds >= timing.discovery_delay_seconds and now >= tunnel.discovery_time:
                interval = min(silence_seconds, timing.max_discovery_interval_seconds)
                tunnel.discovery_time = now + max(interval, timing.demand_lease_seconds)
                due_servers.append(server)
        self.discovery.request_routes(PeerSet.from_indices(due_servers))

    def watch_tunnel(self, server: int) -> bool:
        """Return whether the suspected `server` has a tunnel, and keep checking that it works."""
        tunnel = self._tunnels.get(server)
        if tunnel is None or not tunnel.route or server not in self._detector.suspected:
            return False
        return self._probe_server(server, MIN_PINGS_PER_SERVER)

    def discard_failed_probes(self) -> None:
        """Have each server without a tunnel probed again, with a new timeout."""
        for server in [peer for peer, item in self._tunnels.items() if not item.route]:
            del self._tunnels[server]

    def find_max_delay(self, servers: PeerSet) -> float:
        """Return the seconds to add to a timeout for data that tunnels to `servers` may bring."""
        servers &= self._detector.suspected
        peers = [peer for peer, item in self._tunnels.items() if item.route and peer in servers]
        return max(map(self._compute_delay, peers), default=0.0)

    def handle_transfer_delay(self, forwarder: int, seconds: float) -> None:
        """The answers of the servers behind `forwarder` queue behind its slow transfer."""
        for server, tunnel in self._tunnels.items():
            if tunnel.route[:1] == (forwarder,):
                self._detector.delays.add_sample(server, seconds, has_loss=False)
                self.transfer_time = self._clock.now
                tunnel.silence_time = max(tunnel.silence_time, self._clock.now)

    def handle_new_height(self) -> None:
        self._tunnels.clear()

    def route_message(self, peer: int, message: Message) -> tuple[int, Message]:
        """Return the next hop of an outgoing `message` for `peer`, and what to send to it."""
        tunnel = self._tunnels.get(peer)
        if tunnel is None or not tunnel.route or type(message) not in _PAYLOAD_TYPES:
            return peer, message
        detector = self._detector
        if peer not in detector.suspected and detector.was_heard_since(peer, tunnel.receive_time):
            return peer, message
        return _address_frame(self._build_frame(peer, message), tunnel.route)

    def receive_frame(self, sender: int, frame: TunnelFrame) -> Message | None:
        """Forward or decrypt `frame`. Return its message if that needs a handler of this peer."""
        registry = self._get_registry()
        if frame.source not in registry.servers or frame.destination not in registry.servers:
            return None  # the sender can have the registry of another height
        return_route = () if sender == frame.source else (sender, *frame.return_route)
        hops = (*return_route, *frame.route)
        if len(hops) > MAX_HOP_COUNT or not all(peer in registry.members for peer in hops):
            return None
        if frame.destination != self._index:
            frame = replace(frame, height=self._get_height(), return_route=return_route)
            self._outbox.send_message(*_address_frame(frame, frame.route))
            return None
        try:
            message = self._cipher.decrypt_frame(registry.members[frame.source].public_key, frame)
        except RemoteProtocolError:
            if frame.return_route:
                return None  # an earlier forwarder must not cost `sender` its connection
            raise
        if type(message) is Ping:
            self._answer_ping(frame.source, return_route)
            return None
        tunnel, now = self._tunnels[frame.source], self._clock.now
        if type(message) in _REQUEST_TYPES or not tunnel.is_confirmed:
            tunnel.route = return_route
        tunnel.receive_time, tunnel.silence_time = now, math.inf
        tunnel.has_pong |= type(message) is Pong
        tunnel.is_verified |= tunnel.has_pong and message.height == self._get_height()
        tunnel.ping_time = now + self._timing.ping_interval_seconds
        if type(message) not in _PAYLOAD_TYPES:
            return None
        self._outbox.count_mark(Mark.MESSAGE_TUNNELED)
        return message

    def _estimate_queue_seconds(self) -> float:
        """Return how long the slowest forwarder needs to send one vote to each server."""
        settings = self._settings
        vote_bytes = compute_packed_size(settings.probe_count, settings.class_count.bit_length())
        seconds = len(self._get_registry().servers) * vote_bytes / MIN_FORWARDED_BYTES_PER_SECOND
        return min(seconds, self._timing.tunnel_timeout_seconds)

    def _compute_delay(self, server: int) -> float:
        queue_seconds = self._estimate_queue_seconds() if self._tunnels[server].is_verified else 0.0
        return max(queue_seconds, self._detector.delays.get_delay(server))

    def _get_active_route(self, server: int) -> Route:
        """Only a peer that has itself heard `server` offers its route, so none can circulate."""
        tunnel = self._tunnels.get(server, _Tunnel())
        is_active = self._clock.now < tunnel.receive_time + self._estimate_queue_seconds()
        return tunnel.route if is_active and tunnel.is_verified else ()

    def _add_route(self, server: int, route: Route, is_verified: bool) -> None:
        tunnel = self._tunnels[server]
        tunnel.is_verified |= is_verified
        if route and not tunnel.is_confirmed:
            tunnel.route, tunnel.silence_time, tunnel.ping_time = route, math.inf, self._clock.now

    def _answer_ping(self, server: int, route: Route) -> None:
        """The padding shows that the path can carry fragments."""
        tunnel, now = self._tunnels[server], self._clock.now
        start_time = now - self._timing.tick_interval_seconds
        tunnel.pong_times = [time for time in tunnel.pong_times if time > start_time]
        if len(tunnel.pong_times) < MAX_PONGS_PER_TICK:
            tunnel.pong_times.append(now)
            pong = Pong(self._get_height(), padding=PADDING)
            self._outbox.send_message(*_address_frame(self._build_frame(server, pong), route))

    def _probe_server(self, server: int, ping_count: int) -> bool:
        tunnel, timing, now = self._tunnels[server], self._timing, self._clock.now
        if self._detector.was_heard_since(server, tunnel.silence_time):  # this is a new outage
            tunnel.silence_time, tunnel.ping_time, tunnel.discovery_time = math.inf, now, now
        if now >= tunnel.ping_time:
            routes = [tunnel.route] if tunnel.route else []
            if not routes or tunnel.silence_time < math.inf:
                routes += [(peer,) for peer in self._select_forwarders(tunnel, ping_count)]
            frame = self._build_frame(server, Ping(self._get_height()))
            for route in dict.fromkeys(routes):
                self._outbox.send_message(*_address_frame(frame, route))
            tunnel.silence_time = min(tunnel.silence_time, now)
            interval = PING_BACKOFF_SHARE * (now - tunnel.silence_time)
            interval = min(interval, timing.carry_timeout_seconds)
            tunnel.ping_time = now + max(interval, timing.ping_interval_seconds)
        timeout = timing.demand_lease_seconds + self._compute_delay(server)
        if not tunnel.route:
            timeout = timing.dial_timeout_seconds
        if has_timed_out := self._clock.check_deadline(tunnel.silence_time + timeout):
            tunnel.route = ()
        return not has_timed_out

    def _select_forwarders(self, tunnel: _Tunnel, count: int) -> list[int]:
        """Return the untried peers that were heard last, which are probably connected."""
        peers, registered = self._detector.list_heard_peers(), self._get_registry().indices
        untried = (p for p in peers if p in registered and p not in tunnel.tried_forwarders)
        forwarders = list(itertools.islice(untried, count))
        tunnel.tried_forwarders.update(forwarders)
        if next(untried, None) is None:
            tunnel.tried_forwarders.clear()
        return forwarders

    def _build_frame(self, server: int, message: Message) -> TunnelFrame:
        public_key = self._get_registry().members[server].public_key
        message = self._tag_message(message)
        return self._cipher.encrypt_message(public_key, self._index, server, message)


def _address_frame(frame: TunnelFrame, route: Route) -> tuple[int, TunnelFrame]:
    """Return the next hop on `route` to the destination of `frame`, and the frame for it."""
    return route[0] if route else frame.destination, replace(frame, route=route[1:])
