"""A synchronous client for the HTTP API of one peer."""

import contextlib
import hashlib
import http.client
import io
import numbers
import re
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, Genesis, Removal
from tallynet.protocol.interface import CancelledRemovals, RoundRecord
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.runtime.api.bodies import (
    MAX_TASK_PART_BYTES,
    Attendance,
    ErrorBody,
    FleetVersions,
    MemberList,
    MembershipRequest,
    RecoveryRequest,
    RecoveryResult,
    RegisteredPhones,
    TaskUpload,
)
from tallynet.runtime.api.bodies import Acknowledgement as Acknowledgement
from tallynet.runtime.api.bodies import PeerStatus as PeerStatus
from tallynet.runtime.api.bodies import RoundSettings as RoundSettings
from tallynet.runtime.api.deadline_socket import DeadlineSocket
from tallynet.runtime.api.npz_format import decode_npz, join_npz, read_shape
from tallynet.runtime.api.proof import (
    API_HOST,
    CHALLENGE_HEADER,
    PROOF_HEADER,
    generate_challenge,
    verify_proof,
)
from tallynet.tally.histogram import Tally
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.vector import ABSTAIN, CountExponents, Vector, serialize_vector

_Result = TypeVar("_Result")


class ClientError(OperatorError):
    """The base class of every error that `Client` raises."""


class PeerUnreachableError(ClientError):
    """No complete response arrived. The request may have taken effect; repeating it is safe."""


class InvalidResponseError(ClientError):
    """The response does not have the format of the API."""


class InvalidVoteError(ClientError):
    """The vote has the wrong type, shape or length, or a class out of range. It had no effect."""


class WrongTaskError(InvalidVoteError):
    """The vote is for another task than the network's. It had no effect."""


class VotePendingError(ClientError):
    """The vote is not acknowledged yet. The peer keeps trying, so it may still be counted."""


class ApiError(ClientError):
    """The peer refused the request. A subclass exists for each code that a caller can act on."""

    def __init__(self, http_status: int, code: str, message: str) -> None:
        super().__init__(http_status, code, message)
        self.http_status = http_status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class UnauthorizedError(ApiError):
    """The API token is not this peer's, or is read-only."""


class CatchingUpError(ApiError):
    """The peer does not know the newest decision yet. Try again."""


class RoundNotOpenError(ApiError):
    """The previous round is not final yet."""


class RoundClosedError(ApiError):
    """The round accepts no more votes."""


class AlreadyVotedError(ApiError):
    """A different vector is this peer's vote in the round."""


class VoteUnknownError(AlreadyVotedError):
    """The round is final, and this peer cannot tell whether this vector was admitted."""


class NotFinalError(ApiError):
    """The round is not final yet."""


class UnavailableError(ApiError):
    """Too few peers are reachable to fetch the data. Try again."""


class ExpiredError(ApiError):
    """The round is older than the retention period of tallies."""


class PermissionRequiredError(ApiError):
    """The tally needs the operator's permission for this round and this peer."""


class NoCountsError(ApiError):
    """The network's `minimum_label_votes` is 1, so its labels have no count exponents."""


_ERROR_TYPES: Mapping[str, type[ApiError]] = {
    "unauthorized": UnauthorizedError,
    "read_only_token": UnauthorizedError,
    "catching_up": CatchingUpError,
    "round_not_open": RoundNotOpenError,
    "round_closed": RoundClosedError,
    "already_voted": AlreadyVotedError,
    "vote_unknown": VoteUnknownError,
    "not_final": NotFinalError,
    "unavailable": UnavailableError,
    "expired": ExpiredError,
    "permission_required": PermissionRequiredError,
    "no_counts": NoCountsError,
}
_MAX_VOTE_FILE_BYTES = 8 * MAXIMUM_PROBE_COUNT + 2**16  # int64 values and a header
_CONNECT_ATTEMPT_COUNT = 3  # a proof can fail in the first milliseconds of a peer
_INVALID_BODY_STATUSES = (400, 413, 422)
_API_URL = re.compile(r"http://(?:127\.0\.0\.1|localhost)(?::([0-9]{1,5}))?/*", re.IGNORECASE)


def format_api_url(api_port: int) -> str:
    """Return the URL of the API of a peer on this machine."""
    return f"http://{API_HOST}:{api_port}"


class Client:
    """Each request uses a new connection, so threads may share a client, and it may stay idle.

    On each connection, the peer proves that it has `api_token` before it gets the request. A peer
    listens only on 127.0.0.1, so `localhost` means that address, and any other host is refused.

    A method's `timeout` is the time in seconds for which the peer waits for the result. The client
    waits `response_timeout` seconds longer before it raises `PeerUnreachableError`.
    """

    def __init__(self, api_url: str, api_token: str, response_timeout: float = 60.0) -> None:
        match = _API_URL.fullmatch(str(api_url).strip())
        if match is None or (port := int(match[1] or http.client.HTTP_PORT)) >= 2**16:
            raise ClientError(
                f"api_url is {api_url!r}; expected http://HOST:PORT, with the host {API_HOST} or "
                "localhost and the peer's api_port"
            )
        if not isinstance(api_token, str):
            raise ClientError(f"api_token has the type {type(api_token).__name__}; expected str")
        if not (api_token.isascii() and api_token.isprintable()):
            raise ClientError("api_token has other characters; expected printable ASCII")
        if not _convert_seconds("response_timeout", response_timeout) >= 0:
            raise ClientError(f"response_timeout is {response_timeout!r}; expected at least 0")
        self.api_url = api_url
        self.is_peer_intermittent = False  # as far as is known without a status
        self._port = port
        self._api_token = api_token
        self._response_timeout = response_timeout

    @classmethod
    def from_peer_directory(cls, path: str | Path, response_timeout: float = 60.0) -> Self:
        """Return a client for the peer that runs from the directory `path` on this machine."""
        from tallynet.runtime.directory import load_peer_config  # imports cryptography and sqlite3

        try:
            config = load_peer_config(Path(path))
        except (OperatorError, OSError, TypeError) as error:
            raise ClientError(str(error)) from error
        client = cls(format_api_url(config.api_port), config.api_token, response_timeout)
        client.is_peer_intermittent = config.member.is_intermittent
        return client

    def get_status(self) -> PeerStatus:
        return self._fetch_result("/v1/status", msgspec.json.Decoder(PeerStatus).decode)

    def submit_vote(
        self,
        round_number: int,
        vote: ArrayLike,
        timeout: float = 60.0,
        task_digest: str | None = None,
        ready_task_file: str | None = None,
    ) -> Acknowledgement:
        """Submit one class index per probe (-1 abstains) and wait for the acknowledgement.

        `task_digest` names the probes and the classes for which `vote` was computed.
        `ready_task_file` is the `task_file_digest` of the announced task, if the caller has it.
        """
        path, body = f"/v1/rounds/{round_number}/vote", serialize_vector(convert_vote(vote))
        query = {"timeout": timeout, "task_digest": task_digest, "ready_task_file": ready_task_file}
        try:
            http_status, content = self._send_request("PUT", path, query, body)
        except ApiError as error:
            if error.code == "wrong_task":
                raise WrongTaskError(str(error)) from error
            if error.http_status in _INVALID_BODY_STATUSES and error.code != "invalid_parameter":
                raise InvalidVoteError(str(error)) from error
            raise
        if http_status == HTTPStatus.ACCEPTED:
            raise VotePendingError(
                f"the vote for round {round_number} is not acknowledged after {timeout:g} s; "
                "the peer keeps trying, and submitting the same vote again is safe"
            )
        return self._parse_response(content, msgspec.json.Decoder(Acknowledgement).decode)

    def get_record(self, round_number: int, timeout: float = 0.0) -> RoundRecord:
        """Return the round's record once it is final, or its current state after `timeout`."""
        decode = msgspec.json.Decoder(RoundRecord).decode
        return self._fetch_result(f"/v1/rounds/{round_number}", decode, timeout=timeout)

    def get_labels(self, round_number: int, timeout: float = 0.0) -> Vector:
        """Return the final label of each probe; -1 if its best class has too few votes."""
        return self._fetch_result(
            f"/v1/rounds/{round_number}/labels", _parse_labels, timeout=timeout
        )

    def get_count_exponents(self, round_number: int, timeout: float = 0.0) -> CountExponents:
        """Return floor(log2(votes / minimum_label_votes)) of each label; -1 where there is none."""
        path = f"/v1/rounds/{round_number}/count-exponents"
        return self._fetch_result(
            path, lambda data: np.frombuffer(data, np.int8).copy(), timeout=timeout
        )

    def get_tally(
        self,
        round_number: int,
        start: int = 0,
        stop: int | None = None,
        timeout: float = 60.0,
        permission: str | None = None,
    ) -> Tally:
        """Return the final counts of the probes `start` to `stop` - 1 (default: all).

        If `minimum_label_votes` is above 1, `permission` is the output of `tallynet round permit`.
        """
        deadline = self._compute_deadline(timeout)
        contents = self._fetch_tally_parts(round_number, start, stop, timeout, permission)
        deadline = deadline if len(contents) == 1 else self._compute_deadline(0)
        _, record = self._send_request("GET", f"/v1/rounds/{round_number}", {}, deadline=deadline)
        decode = msgspec.json.Decoder(RoundRecord).decode
        voter_count = len(self._parse_response(record, decode).participants)
        pages: list[Tally] = []
        while contents:
            parse = partial(decode_npz, start=start, voter_count=voter_count)
            pages.append(self._parse_response(contents.pop(0), parse))
            start = pages[-1].stop
        return PagedTally(tuple(pages)).join_pages()

    def get_tally_npz(
        self,
        round_number: int,
        start: int = 0,
        stop: int | None = None,
        timeout: float = 60.0,
        permission: str | None = None,
    ) -> bytes:
        """Return the counts of `get_tally` as a file that `scipy.sparse.load_npz` reads."""
        return bytes(
            join_npz(self._fetch_tally_parts(round_number, start, stop, timeout, permission))
        )

    def _fetch_tally_parts(
        self,
        round_number: int,
        start: int,
        stop: int | None,
        timeout: float,
        permission: str | None,
    ) -> list[bytes]:
        """The peer needs memory for one answer at a time. `timeout` applies to each."""
        query = {"stop": stop, "partial": "true", "timeout": timeout, "permission": permission}
        path, contents = f"/v1/rounds/{round_number}/tally", []
        while True:
            status, content = self._send_request("GET", path, query | {"start": start})
            contents.append(content)
            if status != HTTPStatus.PARTIAL_CONTENT:
                return contents
            start += self._parse_response(content, read_shape)[0]

    def get_genesis(self) -> Genesis:
        """Return the network's first settings and members. Its digest identifies the network."""
        return self._fetch_result("/v1/genesis", Genesis.decode_record)

    def get_decision(self, height: int, include_unconfirmed: bool = False) -> bytes:
        """Return the encoded decision; its SHA-256 is the next decision's `previous_hash`.

        With `include_unconfirmed`, it can be that of a round that is not final, or a later one.
        """
        flag = "true" if include_unconfirmed else None
        return self._fetch_result(f"/v1/decisions/{height}", bytes, include_unconfirmed=flag)

    def submit_removals(self, removals: Sequence[Removal]) -> None:
        """Submit removals that the operator has signed. A later decision applies them."""
        body = msgspec.json.encode(MembershipRequest(list(removals)))
        self._send_request("POST", "/v1/membership", {}, body)

    def cancel_removals(self) -> CancelledRemovals:
        """Withdraw the removals submitted to this peer that no decision has recorded."""
        _, content = self._send_request("POST", "/v1/membership/cancel", {}, b"")
        return self._parse_response(content, msgspec.json.Decoder(CancelledRemovals).decode)

    def submit_key_orders(self, orders: Sequence[KeyOrder]) -> None:
        """The status has the sequence of the last one once a decision has applied them."""
        body = msgspec.json.encode(MembershipRequest([], list(orders)))
        self._send_request("POST", "/v1/membership", {}, body)

    def prepare_recovery(self, timeout: float = 60.0) -> RecoveryResult:
        """Return once the peer has the decisions of every running peer that it has heard."""
        _, content = self._send_request("POST", "/v1/recovery/fetch", {"timeout": timeout}, b"")
        return self._parse_response(content, msgspec.json.Decoder(RecoveryResult).decode)

    def submit_phones(self, batch: PhoneBatch, timeout: float = 60.0) -> RegisteredPhones | None:
        """Return None if no decision has registered the signed batch within `timeout`."""
        body = msgspec.json.encode(batch)
        status, content = self._send_request("POST", "/v1/phones", {"timeout": timeout}, body)
        if status == HTTPStatus.ACCEPTED:
            return None
        return self._parse_response(content, msgspec.json.Decoder(RegisteredPhones).decode)

    def submit_recovery(self, request: RecoveryRequest, timeout: float = 60.0) -> int:
        """Return the peer's height once it is above that of the operator's order."""
        body = msgspec.json.encode(request)
        _, content = self._send_request("POST", "/v1/recovery", {"timeout": timeout}, body)
        return self._parse_response(content, msgspec.json.Decoder(RecoveryResult).decode).height

    def get_settings(self, round_number: int | None = None) -> RoundSettings:
        """Return the settings of a round, by default the open one, and the orders on them."""
        decode = msgspec.json.Decoder(RoundSettings).decode
        return self._fetch_result("/v1/settings", decode, round=round_number)

    def get_versions(self, timeout: float = 30.0) -> FleetVersions:
        """Return the cluster version, and which always-on peers speak the next one."""
        decode = msgspec.json.Decoder(FleetVersions).decode
        return self._fetch_result("/v1/versions", decode, timeout=timeout)

    def read_task_file(self, file_digest: str, timeout: float = 60.0) -> bytes:
        """Return the file of a published task. `timeout` is for the peer's own download."""
        content = bytearray()
        while part := self.read_task_part(file_digest, len(content), timeout):
            content += part
        if hashlib.sha256(content).hexdigest() != file_digest.lower():
            raise InvalidResponseError(f"the file from {self.api_url} has another SHA-256")
        return bytes(content)

    def read_task_part(self, file_digest: str, offset: int, timeout: float = 60.0) -> bytes:
        """Return unverified bytes of that file from `offset` on; none at its end."""
        return self._fetch_result(f"/v1/tasks/{file_digest}", bytes, offset=offset, timeout=timeout)

    def upload_task_file(self, content: bytes) -> None:
        """Give a server the file of a task, or the rest of it. An order then publishes it."""
        path, offset = f"/v1/tasks/{hashlib.sha256(content).hexdigest()}/part", 0
        while offset < len(content):
            query, part = (
                {"size": len(content), "offset": offset},
                content[offset : offset + MAX_TASK_PART_BYTES],
            )
            answer = self._send_request("PUT", path, query, part)[1]
            upload = self._parse_response(answer, msgspec.json.Decoder(TaskUpload).decode)
            if upload.offset <= offset:
                raise ClientError(
                    f"{self.api_url} has discarded the upload: its offset is {upload.offset} after "
                    f"the part at {offset}. Repeat the upload"
                )
            offset = upload.offset

    def get_members(self) -> MemberList:
        """Return the registered peers, each with the last round that counts its vote."""
        return self._fetch_result("/v1/members", msgspec.json.Decoder(MemberList).decode)

    def get_attendance(self, timeout: float = 5.0) -> Attendance:
        """Return which peers have not voted in the open round, and which are unreachable."""
        return self._fetch_result(
            "/v1/attendance", msgspec.json.Decoder(Attendance).decode, timeout=timeout
        )

    def get_metrics(self) -> str:
        """Return the peer's metrics in the Prometheus text format."""
        return self._fetch_result("/metrics", bytes.decode)

    def _fetch_result(self, path: str, parse: Callable[[bytes], _Result], **query: Any) -> _Result:
        return self._parse_response(self._send_request("GET", path, query)[1], parse)

    def _compute_deadline(self, timeout: float) -> float:
        """The peer refuses a `timeout` that is out of range."""
        seconds = max(0.0, _convert_seconds("timeout", timeout)) + self._response_timeout
        return time.monotonic() + seconds

    def _send_request(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any],
        body: bytes | None = None,
        deadline: float | None = None,
    ) -> tuple[int, bytes]:
        """Return the status and the body of a successful response."""
        deadline = deadline or self._compute_deadline(query.get("timeout", 0.0))
        query = {name: value for name, value in query.items() if value is not None}
        try:
            target = f"{quote(path)}?{urlencode(query)}" if query else quote(path)
        except UnicodeEncodeError as error:
            raise ClientError(f"an argument is {error.object!r}; expected Unicode text") from error
        headers = {"Authorization": f"Bearer {self._api_token}"}
        try:
            with self._connect_peer(deadline) as connection:
                connection.request(method, target, body, headers)
                response = connection.getresponse()
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            reason = getattr(error, "strerror", None) or error
            raise PeerUnreachableError(f"no response from {self.api_url}: {reason}") from error
        if response.status >= HTTPStatus.MULTIPLE_CHOICES:
            detail = self._parse_response(content, msgspec.json.Decoder(ErrorBody).decode).error
            error_type = _ERROR_TYPES.get(detail.code, ApiError)
            raise error_type(response.status, detail.code, detail.message)
        return response.status, content

    @contextlib.contextmanager
    def _connect_peer(self, deadline: float) -> Iterator[http.client.HTTPConnection]:
        """Yield a connection whose other end has proved that it has the token."""
        for _ in range(_CONNECT_ATTEMPT_COUNT):
            connection = http.client.HTTPConnection(API_HOST, self._port)
            connection.auto_open = False  # a second connection would not be authenticated
            with contextlib.closing(connection):
                start_time = time.monotonic()
                connection.sock = DeadlineSocket(deadline)
                connection.sock.connect((API_HOST, self._port))
                if self._request_proof(connection) > time.monotonic() - start_time:
                    yield connection
                    return
        raise ConnectionError("the peer began to listen after this connection was opened")

    def _request_proof(self, connection: http.client.HTTPConnection) -> float:
        """Return for how many seconds the peer has listened."""
        challenge = generate_challenge(self._port)
        connection.request("HEAD", "/v1/status", headers={CHALLENGE_HEADER: challenge})
        with connection.getresponse() as response:
            proof = response.getheader(PROOF_HEADER)
        if proof is None:
            raise InvalidResponseError(
                f"the server at {self.api_url} is not a peer of this release, or forwards to "
                "another port, so it got no request"
            )
        if (age := verify_proof(proof, self._api_token.encode(), challenge.encode())) is None:
            message = f"the token is not that of the server at {self.api_url}, so it was not sent"
            raise UnauthorizedError(HTTPStatus.UNAUTHORIZED, "unauthorized", message)
        return age

    def _parse_response(self, content: bytes, parse: Callable[[bytes], _Result]) -> _Result:
        try:
            return parse(content)
        except (ValueError, KeyError, msgspec.DecodeError) as error:
            raise InvalidResponseError(f"invalid response from {self.api_url}: {error}") from error


def convert_vote(vote: ArrayLike) -> Vector:
    """Return `vote` as int32 values. Refuse any value that the conversion would change."""
    if isinstance(vote, np.ndarray) and np.any(getattr(vote, "mask", False)):
        raise InvalidVoteError(f"vote has masked values; fill them, with {ABSTAIN} to abstain")
    try:
        array = np.asarray(vote)
    except (TypeError, ValueError, RuntimeError) as error:  # PyTorch raises the last
        raise InvalidVoteError(f"vote is not an array: {error}") from error
    if array.size > MAXIMUM_PROBE_COUNT:
        raise InvalidVoteError(f"vote has {array.size} values; the limit is {MAXIMUM_PROBE_COUNT}")
    if array.ndim != 1 or array.dtype.kind not in "iu":
        raise InvalidVoteError(
            f"vote has shape {array.shape} and type {array.dtype}; "
            "expected one integer class index per probe"
        )
    vector = array.astype(np.int32)
    if len(changed := np.flatnonzero(vector != array)):
        raise InvalidVoteError(
            f"vote[{changed[0]}] is {array[changed[0]]}; expected {ABSTAIN} or a class index"
        )
    return vector


def load_vote(path: Path) -> Vector:
    """Return the vote in a file that `numpy.save` wrote."""
    with path.open("rb") as file:
        content = io.BytesIO(file.read(_MAX_VOTE_FILE_BYTES + 1))
    try:
        if len(content.getbuffer()) > _MAX_VOTE_FILE_BYTES:
            raise ValueError(f"it exceeds {_MAX_VOTE_FILE_BYTES} bytes")
        vote = convert_vote(np.lib.format.read_array(content))
        if content.read(1):
            raise ValueError("more data follows the first array")
    except Exception as error:  # NumPy raises many types for a damaged header
        raise InvalidVoteError(f"{path} is not a .npy file with a vote: {error}") from error
    return vote


def _convert_seconds(name: str, value: object) -> float:
    if not isinstance(value, numbers.Real):
        raise ClientError(f"{name} is {value!r}; expected a number of seconds")
    try:
        return float(value)
    except OverflowError as error:
        raise ClientError(f"{name} is too large; expected a number of seconds") from error


def _parse_labels(content: bytes) -> Vector:
    return np.frombuffer(content, "<i4").astype(np.int32)
