"""The encoding of messages into frames."""

import functools
import operator
from types import GenericAlias

from tallynet.protocol.messages import (
    blobs,
    cell_log,
    dispersal,
    election,
    gateway,
    history,
    inventory,
    links,
    membership,
    monitoring,
    relay,
    reports,
    tallying,
    task_files,
)
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.messages.relay import RelayChunk
from tallynet.protocol.records.serialization import BoundedDecoder, encode_value

LARGE_FRAME_BYTES = 3_000
TRAILER_FRAME = encode_value([])  # see `Outbox.send_trailer`

_MODULES = (
    blobs,
    cell_log,
    dispersal,
    election,
    gateway,
    history,
    inventory,
    links,
    membership,
    monitoring,
    relay,
    reports,
    tallying,
    task_files,
)
MESSAGE_TYPES = tuple(
    value
    for module in _MODULES
    for value in vars(module).values()
    if isinstance(value, type)
    and issubclass(value, Message)
    and value.__module__ == module.__name__
)
_decoder = BoundedDecoder(GenericAlias(list, (functools.reduce(operator.or_, MESSAGE_TYPES),)))


def encode_messages(messages: list[Message]) -> bytes:
    return encode_value(messages)


def split_frames(messages: list[Message]) -> list[list[Message]]:
    """Return as few frames as possible, but let no chunk or measurement delay what is before it."""
    frames: list[list[Message]] = []
    for message in messages:
        is_measurement = type(message) is Ping and message.payload is not None
        if not frames or is_measurement or type(message) in (RelayChunk, dispersal.UploadPart):
            frames.append([])
        frames[-1].append(message)
    return frames


def encode_frames(messages: list[Message]) -> list[bytes]:
    """Give each large message its own frame, so that the transport can recognize a repeat."""
    data, middle = encode_messages(messages), len(messages) // 2
    if len(data) <= 4 * LARGE_FRAME_BYTES or not middle:
        return [data]
    return encode_frames(messages[:middle]) + encode_frames(messages[middle:])


def decode_messages(data: bytes) -> list[Message]:
    """Raise `msgspec.DecodeError` if `data` is not a list of messages."""
    messages: list[Message] = _decoder.decode(data)
    return messages
