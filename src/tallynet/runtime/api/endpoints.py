"""The route table of the HTTP API. The routers and the OpenAPI document both derive from it."""

import enum
from typing import NamedTuple

from tallynet.protocol.interface import CancelledRemovals, RoundRecord
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.runtime.api.bodies import (
    BINARY_TYPE,
    MESSAGEPACK_TYPE,
    Acknowledgement,
    Attendance,
    FleetVersions,
    MemberList,
    MembershipRequest,
    PeerStatus,
    Pending,
    RecoveryRequest,
    RecoveryResult,
    RegisteredPhones,
    RoundSettings,
    TaskUpload,
)

Content = type | str  # the type of a JSON body, or the media type of any other body
_READ_ERRORS = {400: "invalid_parameter", 503: "catching_up"}


class Operation(NamedTuple):
    method: str
    path: str  # a segment `{name}` is a parameter
    summary: str
    results: dict[int, Content]
    error_codes: dict[int, str]
    query_names: tuple[str, ...] = ()
    body: Content | None = None


class Endpoint(enum.Enum):
    _value_: Operation

    GET_STATUS = Operation(
        "GET", "/v1/status", "Get the state of this peer.", {200: PeerStatus}, {}
    )
    PUT_VOTE = Operation(
        "PUT",
        "/v1/rounds/{round}/vote",
        "Submit this peer's vote, as probe_count little-endian int32 values.",
        {200: Acknowledgement, 202: Pending},
        {
            400: "invalid_parameter, invalid_body, wrong_length",
            403: "read_only_token",
            409: "round_closed, round_not_open, already_voted, vote_unknown",
            413: "body_too_large",
            422: "class_out_of_range, wrong_task",
            503: "catching_up",
        },
        ("task_digest", "ready_task_file", "timeout"),
        BINARY_TYPE,
    )
    GET_ROUND = Operation(
        "GET",
        "/v1/rounds/{round}",
        "Wait until the round is final, then get its record.",
        {200: RoundRecord},
        {**_READ_ERRORS, 404: "round_not_open"},
        ("timeout",),
    )
    GET_LABELS = Operation(
        "GET",
        "/v1/rounds/{round}/labels",
        "Get the final labels, as probe_count little-endian int32 values.",
        {200: BINARY_TYPE},
        {**_READ_ERRORS, 404: "not_final", 410: "lost"},
        ("timeout",),
    )
    GET_COUNT_EXPONENTS = Operation(
        "GET",
        "/v1/rounds/{round}/count-exponents",
        "Get floor(log2(votes / minimum_label_votes)) of each label, or -1, as int8 values.",
        {200: BINARY_TYPE},
        {**_READ_ERRORS, 404: "not_final, no_counts", 410: "lost"},
        ("timeout",),
    )
    GET_TALLY = Operation(
        "GET",
        "/v1/rounds/{round}/tally",
        "Get rows start to stop - 1 of the final tally, for scipy.sparse.load_npz.",
        {200: BINARY_TYPE, 206: BINARY_TYPE},
        {
            **_READ_ERRORS,
            403: "permission_required",
            404: "not_final",
            410: "expired, lost",
            413: "body_too_large",
            503: "catching_up, unavailable",
        },
        ("start", "stop", "partial", "permission", "timeout"),
    )
    GET_DECISION = Operation(
        "GET",
        "/v1/decisions/{height}",
        "Get a decision. Its SHA-256 is the previous_hash of the next one.",
        {200: MESSAGEPACK_TYPE},
        {**_READ_ERRORS, 404: "not_decided"},
        ("include_unconfirmed", "timeout"),
    )
    GET_GENESIS = Operation(
        "GET",
        "/v1/genesis",
        "Get the genesis. Its SHA-256 is the previous_hash of the first decision.",
        {200: MESSAGEPACK_TYPE},
        {},
    )
    POST_MEMBERSHIP = Operation(
        "POST",
        "/v1/membership",
        "Submit removals or key orders. They take effect through a later decision.",
        {202: Pending},
        {
            400: "invalid_body",
            403: "read_only_token",
            409: "other_key, replayed_order",
            413: "body_too_large",
            422: "invalid_signature, invalid_order",
            503: "catching_up",
        },
        body=MembershipRequest,
    )
    POST_MEMBERSHIP_CANCEL = Operation(
        "POST",
        "/v1/membership/cancel",
        "Withdraw the removals submitted to this peer that no decision has recorded.",
        {200: CancelledRemovals},
        {403: "read_only_token"},
    )
    POST_RECOVERY_FETCH = Operation(
        "POST",
        "/v1/recovery/fetch",
        "Fetch later decisions from any running peer, although a server does not answer.",
        {200: RecoveryResult},
        {400: "invalid_parameter", 403: "read_only_token", 503: "unavailable"},
        ("timeout",),
    )
    POST_PHONES = Operation(
        "POST",
        "/v1/phones",
        "Register a signed batch of phones, and wait for the decision.",
        {200: RegisteredPhones, 202: Pending},
        {
            400: "invalid_parameter, invalid_body",
            403: "read_only_token",
            413: "body_too_large",
            422: "invalid_signature",
            503: "catching_up",
        },
        ("timeout",),
        PhoneBatch,
    )
    POST_RECOVERY = Operation(
        "POST",
        "/v1/recovery",
        "Carry out the operator's order to end a height without a quorum. It can lose rounds.",
        {200: RecoveryResult},
        {
            400: "invalid_parameter, invalid_body",
            403: "read_only_token",
            409: "has_quorum",
            413: "body_too_large",
            422: "invalid_signature, invalid_order",
            503: "unavailable",
        },
        ("timeout",),
        RecoveryRequest,
    )
    GET_SETTINGS = Operation(
        "GET",
        "/v1/settings",
        "Get the settings of a round, by default the open one, and the orders that change them.",
        {200: RoundSettings},
        {**_READ_ERRORS, 404: "round_not_open"},
        ("round",),
    )
    GET_VERSIONS = Operation(
        "GET",
        "/v1/versions",
        "Have the proposer ask the always-on peers which cluster versions their releases speak.",
        {200: FleetVersions},
        {400: "invalid_parameter", 503: "unavailable"},
        ("timeout",),
    )
    GET_TASK_FILE = Operation(
        "GET",
        "/v1/tasks/{file_digest}",
        "Get up to 1 MiB of a published task's file. The answer is empty at its end.",
        {200: BINARY_TYPE},
        {**_READ_ERRORS, 404: "unknown_task"},
        ("offset", "timeout"),
    )
    PUT_TASK_FILE = Operation(
        "PUT",
        "/v1/tasks/{file_digest}/part",
        "Upload up to 1 MiB of a task's file. A part at an unexpected offset is ignored.",
        {200: TaskUpload},
        {
            400: "invalid_parameter, invalid_body",
            403: "read_only_token",
            413: "body_too_large",
            422: "invalid_order, wrong_digest",
            503: "unavailable",
        },
        ("size", "offset"),
        BINARY_TYPE,
    )
    GET_MEMBERS = Operation(
        "GET",
        "/v1/members",
        "List the registered peers, with the last round of each.",
        {200: MemberList},
        {503: "catching_up"},
    )
    GET_ATTENDANCE = Operation(
        "GET",
        "/v1/attendance",
        "Ask the proposer which peers have not voted in the open round, or are unreachable.",
        {200: Attendance},
        {400: "invalid_parameter", 503: "unavailable"},
        ("timeout",),
    )
    GET_OPENAPI = Operation("GET", "/v1/openapi.json", "Get this description.", {200: dict}, {})
    GET_HEALTH = Operation(
        "GET", "/healthz", "Whether the peer is ready.", {200: "text/plain"}, {503: "catching_up"}
    )
    GET_METRICS = Operation(
        "GET", "/metrics", "Get Prometheus metrics.", {200: "text/plain"}, {503: "unavailable"}
    )
