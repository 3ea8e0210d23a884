"""What a gateway answers to a phone."""

from collections.abc import Callable
from typing import NamedTuple

from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.voter_protocol.certificates import Signed

STATUS_CODES = {
    "invalid_request": 400,
    "wrong_network": 403,
    "invalid_signature": 403,
    "invalid_ticket": 403,
    "not_registered": 403,
    "other_key": 403,
    "revoked": 403,
    "not_permitted": 403,
    "signature_required": 403,
    "unknown_route": 404,
    "unknown_task": 404,
    "missing_task_file": 404,  # the `Retry-After` of a 503 would also delay the phone's votes
    "timeout": 408,
    "round_not_open": 409,
    "round_closed": 409,
    "wrong_task": 409,
    "unknown_base": 409,
    "other_result": 409,
    "vector_denied": 409,
    "other_list": 409,
    "labels_lost": 410,
    "too_large": 413,
    "rate_limited": 429,
    "overloaded": 503,
    "unavailable": 503,
}


class Answer(NamedTuple):
    status_code: int
    body: bytes  # sections below status 400, otherwise text
    retry_after_seconds: int | None = None
    # Unless it is 0, an equal request gets an equal answer while `Routes` has this version.
    state_version: int = 0


class RefusalError(Exception):
    def __init__(
        self,
        code: str,
        message: str,
        retry_after_seconds: float = DEFAULT_TIMING.retry_delay_seconds,
    ):
        super().__init__(f"{code}: {message}")
        status_code = STATUS_CODES[code]
        delay = round(retry_after_seconds) if status_code in (429, 503) else None
        self.answer = Answer(status_code, str(self).encode(errors="replace"), delay)


CertificateCallback = Callable[[Signed | RefusalError], None]
