"""The OpenAPI 3.1 description of the HTTP API. Schemas are derived from the body types."""

import re
from typing import Any, NamedTuple

import msgspec

from tallynet.protocol.interface import CancelledRemovals, RoundRecord
from tallynet.runtime.api.bodies import (
    BINARY_TYPE,
    JSON_TYPE,
    MESSAGEPACK_TYPE,
    Acknowledgement,
    Attendance,
    ErrorBody,
    MemberList,
    MembershipRequest,
    PeerStatus,
    Pending,
    RecoveryRequest,
    RecoveryResult,
)
from tallynet.runtime.api.parameters import MAX_NUMBER, MAX_TIMEOUT_SECONDS

_Content = type | str  # the type of a JSON body, or the media type of any other body


class _Operation(NamedTuple):
    summary: str
    results: dict[int, _Content]
    error_codes: dict[int, str]
    query_names: tuple[str, ...] = ()
    body: _Content | None = None


_READ_ERRORS = {400: "invalid_parameter", 503: "catching_up"}
_OPERATIONS = {
    ("get", "/v1/status"): _Operation("Get the state of this peer.", {200: PeerStatus}, {}),
    ("put", "/v1/rounds/{round}/vote"): _Operation(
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
        ("task_digest", "timeout"),
        BINARY_TYPE,
    ),
    ("get", "/v1/rounds/{round}"): _Operation(
        "Wait until the round is final, then get its record.",
        {200: RoundRecord},
        {**_READ_ERRORS, 404: "round_not_open"},
        ("timeout",),
    ),
    ("get", "/v1/rounds/{round}/labels"): _Operation(
        "Get the final labels, as probe_count little-endian int32 values.",
        {200: BINARY_TYPE},
        {**_READ_ERRORS, 404: "not_final", 410: "lost"},
        ("timeout",),
    ),
    ("get", "/v1/rounds/{round}/count-exponents"): _Operation(
        "Get floor(log2(votes / minimum_label_votes)) of each label, or -1, as int8 values.",
        {200: BINARY_TYPE},
        {**_READ_ERRORS, 404: "not_final, no_counts", 410: "lost"},
        ("timeout",),
    ),
    ("get", "/v1/rounds/{round}/tally"): _Operation(
        "Get rows start to stop - 1 of the final tally, for scipy.sparse.load_npz.",
        {200: BINARY_TYPE},
        {
            **_READ_ERRORS,
            403: "permission_required",
            404: "not_final",
            410: "expired, lost",
            503: "catching_up, unavailable",
        },
        ("start", "stop", "permission", "timeout"),
    ),
    ("get", "/v1/decisions/{height}"): _Operation(
        "Get a decision. Its SHA-256 is the previous_hash of the next one.",
        {200: MESSAGEPACK_TYPE},
        {**_READ_ERRORS, 404: "not_decided"},
        ("include_unconfirmed", "timeout"),
    ),
    ("get", "/v1/genesis"): _Operation(
        "Get the genesis. Its SHA-256 is the previous_hash of the first decision.",
        {200: MESSAGEPACK_TYPE},
        {},
    ),
    ("post", "/v1/membership"): _Operation(
        "Submit removals or key orders. They take effect through a later decision.",
        {202: Pending},
        {
            400: "invalid_body",
            403: "read_only_token",
            409: "other_key",
            413: "body_too_large",
            422: "invalid_signature",
            503: "catching_up",
        },
        body=MembershipRequest,
    ),
    ("post", "/v1/membership/cancel"): _Operation(
        "Withdraw the removals submitted to this peer that no decision has recorded.",
        {200: CancelledRemovals},
        {403: "read_only_token"},
    ),
    ("post", "/v1/recovery"): _Operation(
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
    ),
    ("get", "/v1/members"): _Operation(
        "List the registered peers, with the last round of each.",
        {200: MemberList},
        {503: "catching_up"},
    ),
    ("get", "/v1/attendance"): _Operation(
        "Ask the proposer which peers have not voted in the open round, or are unreachable.",
        {200: Attendance},
        {400: "invalid_parameter", 503: "unavailable"},
        ("timeout",),
    ),
    ("get", "/v1/openapi.json"): _Operation("Get this description.", {200: dict}, {}),
    ("get", "/healthz"): _Operation(
        "Whether the peer is ready.", {200: "text/plain"}, {503: "catching_up"}
    ),
    ("get", "/metrics"): _Operation(
        "Get Prometheus metrics.", {200: "text/plain"}, {503: "unavailable"}
    ),
}
_PARAMETER_SCHEMAS = {
    "round": {"type": "integer", "format": "int64", "minimum": 1, "maximum": MAX_NUMBER},
    "height": {"type": "integer", "format": "int64", "minimum": 1, "maximum": MAX_NUMBER},
    "start": {"type": "integer", "minimum": 0},
    "stop": {"type": "integer", "minimum": 0},
    "include_unconfirmed": {"type": "boolean"},
    "permission": {"type": "string"},
    "task_digest": {"type": "string"},
    "timeout": {"type": "number", "minimum": 0, "maximum": MAX_TIMEOUT_SECONDS},
}


def build_openapi_document() -> dict[str, Any]:
    schemas: dict[str, Any] = {}
    paths = {
        path: {method: _describe_operation(method, path, operation, schemas)}
        for (method, path), operation in _OPERATIONS.items()
    }
    return {
        "openapi": "3.1.0",
        "info": {"title": "tallynet peer API", "version": "1"},
        "paths": paths,
        "security": [{"token": []}],
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(
    method: str, path: str, operation: _Operation, schemas: dict[str, Any]
) -> dict[str, Any]:
    responses = {
        str(status): {"description": "Success", "content": _describe_content(content, schemas)}
        for status, content in operation.results.items()
    }
    for status, codes in {401: "unauthorized", **operation.error_codes}.items():
        content = _describe_content(ErrorBody, schemas)
        responses[str(status)] = {"description": f"Error codes: {codes}", "content": content}
    locations = dict.fromkeys(re.findall(r"{(\w+)}", path), "path")
    locations |= dict.fromkeys(operation.query_names, "query")
    parameters = [
        {
            "name": name,
            "in": location,
            "required": location == "path",
            "schema": _PARAMETER_SCHEMAS[name],
        }
        for name, location in locations.items()
    ]
    description: dict[str, Any] = {
        "operationId": _name_operation(method, path),
        "summary": operation.summary,
        "parameters": parameters,
        "responses": responses,
    }
    if operation.body is not None:
        content = _describe_content(operation.body, schemas)
        description["requestBody"] = {"required": True, "content": content}
    return description


def _name_operation(method: str, path: str) -> str:
    """Return a generated client's function name, such as `put_vote` or `get_round`."""
    name = path.rpartition("/")[2].strip("{}").removesuffix(".json").replace("-", "_")
    return f"{method}_{'decision' if name == 'height' else name}"


def _describe_content(content: _Content, schemas: dict[str, Any]) -> dict[str, Any]:
    """Return the content object, and add the schemas that it references to `schemas`."""
    if isinstance(content, str):
        # OpenAPI 3.1 needs no schema here, but generators omit a body that has none.
        schema = {"type": "string"} | ({} if content.startswith("text/") else {"format": "binary"})
        return {content: {"schema": schema}}
    (schema,), components = msgspec.json.schema_components(
        [content], ref_template="#/components/schemas/{name}"
    )
    schemas.update(components)
    return {JSON_TYPE: {"schema": schema}}
