"""Frames in transit, and the message types that faults select."""

from collections import Counter
from typing import Any, NamedTuple

from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import AppendReference, CellRequest, LogReference
from tallynet.protocol.messages.frames import MESSAGE_TYPES, encode_messages

FAULT_TYPES: tuple[type, ...] = (*MESSAGE_TYPES, AppendReference, LogReference)


class PhoneRequest(Message, tag=250):
    """An HTTPS request. It is no message of the protocol, and is never decoded."""

    request_id: int
    route: str
    query: dict[str, str]
    body: bytes


class PhoneAnswer(Message, tag=251):
    request_id: int
    status_code: int
    body: bytes
    retry_after_seconds: int | None


def get_fault_type(message: Message) -> type:
    """Return the type by which a fault selects `message`. References are selected separately."""
    if type(message) is CellRequest and type(message.request) in (AppendReference, LogReference):
        return type(message.request)
    return type(message)


class Frame(NamedTuple):
    messages: list[Message]
    data: bytes  # their encoding
    send_time: float
    cause: Any = None  # the sender's `Process.cause`
    has_trailer: bool = False

    def compute_type_shares(self) -> dict[str, float]:
        """Return the share of the encoded bytes, by the name of the message type."""
        messages, first_type = self.messages, type(self.messages[0])
        if all(type(message) is first_type for message in messages):
            return {first_type.__name__: 1.0}
        sizes: Counter[str] = Counter()
        for message in messages:
            sizes[type(message).__name__] += len(encode_messages([message]))
        return {name: size / sizes.total() for name, size in sizes.items()}
