"""Floods the connected fleet with a search for any peer that reaches a silent server.

A peer first asks the server itself, and passes the request on only if that stays silent. So a
flood ends where the server is reachable, and the whole fleet dials only a server that few peers
reach. The searches of all peers for one server merge.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.links import MAX_HOP_COUNT, Route, RouteReply, RouteRequest
from tallynet.protocol.records.registry import Registry

# Recipients of a request besides the neighbors in the heartbeat tree, which partial links split.
EXTRA_RECIPIENT_COUNT = 3


@dataclass
class _Search:
    expiry: float
    forward_time: float
    hop_limit: int = 0
    requesters: set[int] = field(default_factory=set)
    route: Route | None = None
    is_verified: bool = False


class RouteDiscovery:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        get_height: Callable[[], int],
        get_registry: Callable[[], Registry],
        get_active_route: Callable[[int], Route],
        on_route: Callable[[int, Route, bool], None],
    ) -> None:
        """`on_route` receives a server, its route and `is_verified`, whoever began the search."""
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._get_height = get_height
        self._get_registry = get_registry
        self._get_active_route = get_active_route
        self._on_route = on_route
        self._searches: dict[int, _Search] = {}  # by server

    def request_routes(self, servers: PeerSet) -> None:
        self.handle_request(self._index, RouteRequest(self._get_height(), servers, MAX_HOP_COUNT))

    def handle_request(self, sender: int, request: RouteRequest) -> None:
        for server in request.servers & self._get_registry().servers:
            if server == self._index:
                self._send_route(sender, server, (), is_verified=False)
                continue
            search = self._searches.get(server)
            if search is None or self._clock.now >= search.expiry:
                search = self._searches[server] = self._start_search(server)
            search.hop_limit = max(search.hop_limit, request.hop_limit)
            search.requesters.add(sender)
            if route := self._get_active_route(server):  # it may be broken, so the search goes on
                self._send_route(sender, server, route, is_verified=True)
            elif search.route is not None:
                self._send_route(sender, server, search.route, search.is_verified)

    def handle_reply(self, sender: int, reply: RouteReply) -> None:
        search = self._searches.get(reply.server)
        route = () if sender == reply.server else (sender, *reply.route)
        if search is None or len(route) > MAX_HOP_COUNT:
            return
        if reply.server not in self._get_registry().servers:  # removed during the search
            return
        if search.route is None or reply.is_verified > search.is_verified:
            search.route, search.is_verified = route, reply.is_verified
            self._on_route(reply.server, route, reply.is_verified)
            for requester in sorted(search.requesters):
                self._send_route(requester, reply.server, route, reply.is_verified)

    def check_timeouts(self, list_neighbors: Callable[[], list[int]]) -> None:
        due_servers: defaultdict[int, list[int]] = defaultdict(list)  # by hop limit
        for server, search in self._searches.items():
            is_waiting = search.route is None and search.forward_time < math.inf
            if is_waiting and search.hop_limit and self._clock.check_deadline(search.forward_time):
                search.forward_time = math.inf
                due_servers[search.hop_limit].append(server)
        for hop_limit, servers in due_servers.items():
            self._forward_request(servers, hop_limit - 1, set(list_neighbors()))

    def _start_search(self, server: int) -> _Search:
        now, timing = self._clock.now, self._timing
        request = RouteRequest(self._get_height(), PeerSet.from_indices([server]), hop_limit=0)
        self._outbox.send_message(server, request)
        expiry, forward_time = now + timing.dial_timeout_seconds, now + timing.tick_interval_seconds
        self._clock.schedule_check(forward_time)
        return _Search(expiry, forward_time)

    def _forward_request(self, servers: list[int], hop_limit: int, neighbors: set[int]) -> None:
        request = RouteRequest(self._get_height(), PeerSet.from_indices(servers), hop_limit)
        registered = self._get_registry().indices - request.servers
        peers = [peer for peer in self._detector.list_heard_peers() if peer in registered]
        excluded = neighbors.union(*(self._searches[server].requesters for server in servers))
        others = [peer for peer in peers if peer not in excluded][:EXTRA_RECIPIENT_COUNT]
        for peer in (*filter(neighbors.__contains__, peers), *others):
            self._outbox.send_message(peer, request)

    def _send_route(self, requester: int, server: int, route: Route, is_verified: bool) -> None:
        if requester != self._index and requester not in route:
            reply = RouteReply(self._get_height(), server, route, is_verified)
            self._outbox.send_message(requester, reply)
