"""Failure detection and uplink measurement."""

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message


class Ping(Message, tag=0):
    is_suspected: bool = False


class Pong(Message, tag=1):
    pass


class MeasurementRequest(Message, tag=50):
    request_id: Natural
    padding: bytes


class MeasurementReply(Message, tag=51):
    request_id: Natural
