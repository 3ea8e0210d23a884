"""The body of a request or an answer: a sequence of tagged sections."""

import hashlib
from typing import Any, Self, TypeVar

from msgspec import Struct

from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.fields import (
    DIGEST,
    INDEX,
    POSITIVE,
    TEXT,
    U8,
    U32,
    Bounded,
    FormatError,
    Nested,
    Reader,
    Record,
    Trailing,
)
from tallynet.voter_protocol.statements import Task

MAX_SECTION_COUNT = 64
MAX_LIST_COUNT = 8  # in one answer
MAX_ENVELOPE_BYTES = 128 * 1024  # all sections of a body, except the payload

_SERVER_LIST_TAG = 2
# The other sections occur at most once.
_SECTIONS = {
    1: "signed",
    3: "status",
    6: "evidence",
    7: "response",
    8: "admission",
    9: "settings",
    10: "held_hash",
    11: "repeat",
    12: "running",
    4: "transfer",
    5: "payload",
}

_Value = TypeVar("_Value")


class Status(Record, frozen=True):
    """One server's unsigned view of the network."""

    FIELDS = (INDEX, INDEX, POSITIVE, Nested(Task), Trailing(POSITIVE, minimum_size=4))

    last_final_round: int
    last_decided_round: int
    attempt: int  # of round `last_decided_round` + 1
    task: Task  # of that round
    # Servers may have lost confirmations of round `last_decided_round` before this height.
    renewal_height: int | None = None


class Transfer(Record, frozen=True):
    """Names a payload, and the position in it of the part that a body has or asks for."""

    FIELDS = (INDEX, POSITIVE, DIGEST, INDEX)

    base_round: int  # 0: no base
    size: int
    payload_digest: bytes
    offset: int

    @classmethod
    def describe_payload(cls, payload: bytes, base_round: int, offset: int = 0) -> Self:
        return cls(base_round, len(payload), hashlib.sha256(payload).digest(), offset)


class Response(Record, frozen=True):
    """The head of the answer to a `Read`. The payload section has the content."""

    FIELDS = (Bounded(100, 599), TEXT)

    status_code: int
    content_type: str


class Admission(Record, frozen=True):
    """One server's unsigned report that an attempt has admitted a vote of the phone."""

    FIELDS = (POSITIVE, POSITIVE)

    round_number: int
    attempt: int


_RECORD_TYPES: dict[str, type[Record]] = {
    "signed": Signed,
    "status": Status,
    "evidence": Signed,
    "transfer": Transfer,
    "response": Response,
    "admission": Admission,
}


class Body(Struct, frozen=True, kw_only=True):
    server_lists: tuple[Signed, ...] = ()
    signed: Signed | None = None
    status: Status | None = None
    evidence: Signed | None = None
    response: Response | None = None
    admission: Admission | None = None
    settings: bytes | None = None  # JSON
    held_hash: bytes | None = None  # the server's `decision_hash` of the request's round `after`
    repeat: bytes | None = None  # empty; the server lacks the request's list, and sends others
    running: bytes | None = None  # empty; the phone of this vote keeps a presence at some server
    transfer: Transfer | None = None
    payload: bytes | None = None


def encode_body(body: Body) -> bytes:
    """The payload is last, so that the rest of an interrupted answer is usable."""
    sections = [(_SERVER_LIST_TAG, item.encode_record()) for item in body.server_lists]
    for tag, name in _SECTIONS.items():
        if (value := getattr(body, name)) is not None:
            sections.append((tag, value if isinstance(value, bytes) else value.encode_record()))
    return b"".join(
        U8.encode_value(tag) + U32.encode_value(len(data)) + data for tag, data in sections
    )


def decode_body(data: bytes, is_interrupted: bool = False) -> Body:
    """`is_interrupted`: `data` is a prefix of the body, and may end within the payload."""
    reader, server_lists = Reader(data), []
    values: dict[str, Any] = {}
    for _ in range(MAX_SECTION_COUNT):
        if not reader.remaining_size:
            break
        tag = U8.read_value(reader)
        try:
            name, size = _SECTIONS.get(tag), U32.read_value(reader)
            if is_interrupted and name == "payload":
                size = min(size, reader.remaining_size)
            content = reader.read_bytes(size)
            if name in values:
                raise FormatError("it occurs twice")
            if tag == _SERVER_LIST_TAG:
                server_lists.append(Signed.decode_record(content))
            elif name is not None:
                record_type = _RECORD_TYPES.get(name)
                values[name] = record_type.decode_record(content) if record_type else content
        except FormatError as error:
            raise FormatError(f"section {tag}: {error}") from error
    if reader.remaining_size:
        raise FormatError(f"the body has more than {MAX_SECTION_COUNT} sections")
    return Body(server_lists=tuple(server_lists), **values)


def require_section(value: _Value | None, name: str) -> _Value:
    if value is None:
        raise FormatError(f"the body has no {name} section")
    return value
