"""The OpenAPI 3.1 description of the HTTP API. Schemas are derived from the body types."""

import re
from typing import Any

import msgspec

from tallynet.runtime.api.bodies import (
    JSON_TYPE,
    ErrorBody,
)
from tallynet.runtime.api.endpoints import Content, Endpoint, Operation
from tallynet.runtime.api.parameters import MAX_NUMBER, MAX_TIMEOUT_SECONDS

_PARAMETER_SCHEMAS = {
    "round": {"type": "integer", "format": "int64", "minimum": 1, "maximum": MAX_NUMBER},
    "height": {"type": "integer", "format": "int64", "minimum": 1, "maximum": MAX_NUMBER},
    "start": {"type": "integer", "minimum": 0},
    "stop": {"type": "integer", "minimum": 0},
    "partial": {"type": "boolean"},
    "include_unconfirmed": {"type": "boolean"},
    "permission": {"type": "string"},
    "task_digest": {"type": "string"},
    "file_digest": {"type": "string"},
    "ready_task_file": {"type": "string"},
    "offset": {"type": "integer", "minimum": 0},
    "size": {"type": "integer", "minimum": 1},
    "timeout": {"type": "number", "minimum": 0, "maximum": MAX_TIMEOUT_SECONDS},
}


def build_openapi_document() -> dict[str, Any]:
    schemas: dict[str, Any] = {}
    paths = {
        operation.path: {operation.method.lower(): _describe_operation(operation, schemas)}
        for operation in (endpoint.value for endpoint in Endpoint)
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


def _describe_operation(operation: Operation, schemas: dict[str, Any]) -> dict[str, Any]:
    responses = {
        str(status): {"description": "Success", "content": _describe_content(content, schemas)}
        for status, content in operation.results.items()
    }
    for status, codes in {401: "unauthorized", **operation.error_codes}.items():
        content = _describe_content(ErrorBody, schemas)
        responses[str(status)] = {"description": f"Error codes: {codes}", "content": content}
    locations = dict.fromkeys(re.findall(r"{(\w+)}", operation.path), "path")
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
        "operationId": _name_operation(operation.method.lower(), operation.path),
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


def _describe_content(content: Content, schemas: dict[str, Any]) -> dict[str, Any]:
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
