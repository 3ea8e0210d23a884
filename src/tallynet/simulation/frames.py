"""Frames, and the count of their bytes and packets by message type."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import AppendReference, CellRequest, LogReference
from tallynet.protocol.messages.frames import LARGE_FRAME_BYTES, MESSAGE_TYPES, encode_messages

HANDSHAKE = "(handshake)"
RETRANSMISSION = "(retransmission)"
FAULT_TYPES: tuple[type, ...] = (*MESSAGE_TYPES, AppendReference, LogReference)


def get_fault_type(message: Message) -> type:
    """Return the type by which a fault selects `message`. References are selected separately."""
    if type(message) is CellRequest and type(message.request) in (AppendReference, LogReference):
        return type(message.request)
    return type(message)


class Frame:
    __slots__ = ("byte_count", "cause", "key", "messages", "send_time")

    def __init__(
        self, messages: list[Message], data: bytes, send_time: float, cause: Any = None
    ) -> None:
        """`data` is the encoding of `messages`, and `cause` the sender's `Process.cause`."""
        self.messages = messages
        self.byte_count = len(data)
        # Identifies a large frame, which is not sent while an equal one is in transit.
        self.key = hash(data) if len(data) > LARGE_FRAME_BYTES else None
        self.send_time = send_time
        self.cause = cause

    def compute_type_shares(self) -> list[tuple[str, float]]:
        """Return the name of each message type, with its share of the encoded bytes."""
        messages, first_type = self.messages, type(self.messages[0])
        if len(messages) == 1 or all(type(message) is first_type for message in messages):
            return [(first_type.__name__, 1.0)]
        sizes: Counter[str] = Counter()
        for message in messages:
            sizes[type(message).__name__] += len(encode_messages([message]))
        total = sizes.total()
        return [(name, size / total) for name, size in sizes.items()]


@dataclass(slots=True)
class TypeTraffic:
    """One type's IP traffic. TCP acknowledgements count for the type that they acknowledge."""

    sent_frames: float = 0
    received_frames: float = 0
    sent_packets: float = 0
    sent_bytes: float = 0
    received_bytes: float = 0
    last_time: float = 0.0  # of the last delivery

    def add_traffic(self, other: "TypeTraffic") -> None:
        self.sent_frames += other.sent_frames
        self.received_frames += other.received_frames
        self.sent_packets += other.sent_packets
        self.sent_bytes += other.sent_bytes
        self.received_bytes += other.received_bytes
        self.last_time = max(self.last_time, other.last_time)


Traffic = defaultdict[str, TypeTraffic]


def record_exchange(
    sender: Traffic,
    receiver: Traffic,
    type_shares: list[tuple[str, float]],
    request: tuple[int, int],
    response: tuple[int, int],
    time: float,
) -> None:
    """`request` and `response` are the (bytes, packets) from `sender` and from `receiver`."""
    for name, share in type_shares:
        local, remote = sender[name], receiver[name]
        request_bytes, response_bytes = share * request[0], share * response[0]
        local.sent_frames += share
        local.sent_packets += share * request[1]
        local.sent_bytes += request_bytes
        local.received_bytes += response_bytes
        remote.received_frames += share
        remote.sent_packets += share * response[1]
        remote.sent_bytes += response_bytes
        remote.received_bytes += request_bytes
        remote.last_time = time
