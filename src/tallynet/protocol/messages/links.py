"""Failure detection, uplink measurement and tunnels."""

from typing import NamedTuple

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import PeerIndex
from tallynet.protocol.messages.base import Message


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
    """A message between two servers, to or from its forwarder; see environment/tunnels.py."""

    source: PeerIndex
    destination: PeerIndex
    ciphertext: bytes
