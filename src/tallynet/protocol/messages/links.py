"""Failure detection, uplink measurement and tunnels."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex, PeerSet
from tallynet.protocol.messages.base import Message

MAX_HOP_COUNT = 10
# The forwarders between a peer and a server, the nearest first.
Route = Annotated[tuple[PeerIndex, ...], Meta(max_length=MAX_HOP_COUNT)]


class PingPayload(NamedTuple):
    request_id: Natural
    padding: bytes


class Ping(Message, tag=0):
    is_suspected: bool = False
    payload: PingPayload | None = None  # only from the uplink meter
    padding: bytes = b""  # see environment/path_checks.py


class Pong(Message, tag=1):
    request_id: Natural | None = None  # of the payload
    padding: bytes = b""  # if the ping had any
    lacks_labels: bool = False  # of the last final round, without which the sender has no role
    overload_seconds: Natural = 0  # see environment/transfer_delays.py


class TunnelFrame(Message, tag=65):
    """A message between two servers, to or from a forwarder; see environment/tunnels.py."""

    source: PeerIndex
    destination: PeerIndex
    ciphertext: bytes
    route: Route = ()  # from the recipient to `destination`
    return_route: Route = ()  # from the sender to `source`


class RouteRequest(Message, tag=66):
    """See environment/route_discovery.py."""

    servers: PeerSet
    hop_limit: Annotated[int, Meta(ge=0, le=MAX_HOP_COUNT)]


class RouteReply(Message, tag=67):
    server: PeerIndex
    route: Route  # from the sender
    is_verified: bool = False  # a peer on it has a tunnel to `server` that can carry votes
