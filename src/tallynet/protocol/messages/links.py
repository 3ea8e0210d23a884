"""Failure detection and uplink measurement."""

from typing import NamedTuple

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message


class PingPayload(NamedTuple):
    request_id: Natural
    padding: bytes


class Ping(Message, tag=0):
    is_suspected: bool = False
    payload: PingPayload | None = None  # only from the uplink meter
    padding: bytes = b""  # see environment/path_checks.py
    outage_seconds: Natural = 0  # that remain; see environment/outage.py


class Pong(Message, tag=1):
    request_id: Natural | None = None  # of the payload
    padding: bytes = b""  # if the ping had any
    lacks_labels: bool = False  # of the last final round, without which the sender has no role
    overload_seconds: Natural = 0  # see environment/transfer_delays.py
    outage_seconds: Natural = 0
