"""Validation of path and query parameters."""

import re

from tallynet.runtime.api.exchange import ApiError, Request

MAX_TIMEOUT_SECONDS = 7 * 86_400
MAX_NUMBER = 10**18 - 1  # rounds and heights are signed 64-bit integers on disk

_INTEGER = re.compile(r"[0-9]{1,18}")
_DIGEST = re.compile(r"[0-9a-fA-F]{64}")
_QUOTED_LENGTH = 40


def parse_path_number(request: Request, name: str) -> int:
    return _parse_integer(name, request.path_parameters[name], 1, MAX_NUMBER)


def parse_query_number(request: Request, name: str, default: int) -> int:
    return _parse_integer(name, request.query.get(name) or str(default), 1, MAX_NUMBER)


def parse_query_size(request: Request, name: str, minimum: int, maximum: int) -> int:
    """An absent parameter is 0."""
    return _parse_integer(name, request.query.get(name) or "0", minimum, maximum)


def parse_digest(name: str, text: str) -> bytes:
    if not _DIGEST.fullmatch(text):
        raise _build_error(name, text, "64 hexadecimal digits")
    return bytes.fromhex(text)


def parse_boolean(request: Request, name: str) -> bool:
    if (text := request.query.get(name) or "false") not in ("true", "false"):
        raise _build_error(name, text, "true or false")
    return text == "true"


def parse_row_range(request: Request, probe_count: int) -> tuple[int, int]:
    start = _parse_integer("start", request.query.get("start") or "0", 0, probe_count)
    stop = _parse_integer("stop", request.query.get("stop") or str(probe_count), start, probe_count)
    return start, stop


def parse_timeout(request: Request, default_seconds: float = 0.0) -> float:
    if not (text := request.query.get("timeout")):
        return default_seconds
    try:
        if 0 <= (seconds := float(text)) <= MAX_TIMEOUT_SECONDS:  # false for NaN
            return seconds
    except ValueError:
        pass
    raise _build_error("timeout", text, f"0 to {MAX_TIMEOUT_SECONDS} seconds")


def _parse_integer(name: str, text: str, minimum: int, maximum: int) -> int:
    if _INTEGER.fullmatch(text) and minimum <= int(text) <= maximum:
        return int(text)
    raise _build_error(name, text, f"an integer from {minimum} to {maximum}")


def _build_error(name: str, text: str, expected: str) -> ApiError:
    message = f"{name} is {text[:_QUOTED_LENGTH]!r}; expected {expected}"
    return ApiError(400, "invalid_parameter", message)
