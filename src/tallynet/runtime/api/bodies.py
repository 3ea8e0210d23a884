"""The JSON bodies of the HTTP API, other than `RoundRecord`. The client shares them."""

from typing import Literal

from msgspec import Struct

from tallynet.protocol.genesis import Removal
from tallynet.protocol.interface import Status

JSON_TYPE = "application/json"
BINARY_TYPE = "application/octet-stream"
MESSAGEPACK_TYPE = "application/msgpack"
PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class PeerStatus(Status, frozen=True):
    """The state of the protocol, and the identity of the network."""

    probe_count: int
    class_count: int
    averaged_probe_count: int
    task_digest: str
    genesis_digest: str
    storage_error: str | None  # why the peer cannot write to its disk


class Acknowledgement(Struct, frozen=True):
    """The vector is in the round's final tally, unless this attempt is recorded as aborted."""

    round: int
    attempt: int
    peer: int
    digest: str


class Pending(Struct):
    """The peer has taken the request, and keeps working on it."""

    state: Literal["pending"]


class MembershipRequest(Struct, forbid_unknown_fields=True):
    """Removals that the operator has signed."""

    removals: list[Removal]


class ErrorDetail(Struct):
    code: str
    message: str


class ErrorBody(Struct):
    error: ErrorDetail
