"""The HTTP API of docs/http-api.md, served by a phone from its own state and from the gateways."""

import asyncio
import contextlib
import hashlib
import math
import time
import urllib.parse
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from tallynet.phone.hosts import EventLoopHost
from tallynet.phone.interface import FinalLabels, RefusedError
from tallynet.phone.platform import ServerError
from tallynet.phone.reads import (
    parse_final_round,
    read_record,
    read_result,
    read_round_view,
    read_target,
)
from tallynet.phone.running_phone import RunningPhone
from tallynet.phone.session import Session
from tallynet.phone.status import adapt_status, build_offline_status
from tallynet.phone.task_files import read_task_part
from tallynet.phone.transport import BodyCounters
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, MAXIMUM_TASK_FILE_BYTES, Settings
from tallynet.protocol.interface import Cause, VoteResult, VoteState
from tallynet.protocol.records.registry import build_registry
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.runtime.api.bodies import (
    BINARY_TYPE,
    MESSAGEPACK_TYPE,
    PROMETHEUS_TYPE,
    Pace,
    PeerStatus,
    Pending,
)
from tallynet.runtime.api.diagnosis import attach_diagnosis, explain_status
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.npz_format import join_npz, read_shape
from tallynet.runtime.api.openapi import build_openapi_document
from tallynet.runtime.api.parameters import (
    parse_boolean,
    parse_digest,
    parse_path_number,
    parse_query_size,
    parse_row_range,
    parse_timeout,
)
from tallynet.runtime.api.router import Route
from tallynet.runtime.api.routes import MINIMUM_FETCH_SECONDS
from tallynet.runtime.api.status import build_peer_status, select_status_settings
from tallynet.runtime.api.votes import (
    DEFAULT_VOTE_TIMEOUT_SECONDS,
    SubmittedVote,
    build_vote_response,
)
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.logs import log_info
from tallynet.runtime.tasks import run_in_thread
from tallynet.tally.vector import serialize_vector
from tallynet.voter_protocol.fields import FormatError

STATUS_TIMEOUT_SECONDS = 2.0  # after which the last status of a gateway is served
FIRST_STATUS_SECONDS = 4.0  # below the timeout of `cluster status`
STATUS_INTERVAL_SECONDS = 0.2  # the least between two requests for it; 10 times that until ready
POLL_INTERVAL_SECONDS = 1.0
MINIMUM_READ_SECONDS = 30.0  # below the time that `Client` waits beyond `timeout`

_Result = TypeVar("_Result")


class PhoneRoutes:
    def __init__(self, directory: PeerDirectory) -> None:
        self.counters = BodyCounters()
        self._directory = directory
        self._index, self._settings = directory.config.member.index, directory.genesis.settings
        status = build_offline_status(
            self._index, build_registry(directory.genesis), self._settings
        )
        self._status = build_peer_status(status, directory, self._settings, storage_error=None)
        self._status_time = time.monotonic()
        self._stored_round = (0, self._settings)  # the last final one, and the next one's settings
        self._is_connected = True
        self._refresh: asyncio.Event | None = None  # set when the request for the status has ended
        self._was_ready_at_refresh = False  # when the last such request began
        self._is_first_status_due = True  # `_status` has the counts of the genesis
        self._phone: RunningPhone | None = None
        self._host: EventLoopHost | None = None
        # It was ready until a write failed. It serves its stored rounds until another one is ready.
        self._failed_phone: RunningPhone | None = None
        self._unstored_vote: tuple[int, Vote] | None = None  # with its round; that phone's
        self._obstacle: tuple[Cause, str] = ("catching_up", "this peer is starting")
        self._progress = asyncio.Event()
        self._logged_state: tuple[bool, int] | None = None

    def list_routes(self) -> list[Route]:
        orders = [endpoint for endpoint in Endpoint if endpoint.value.method == "POST"]
        return [
            Route(Endpoint.GET_STATUS, self._get_status),
            Route(Endpoint.PUT_VOTE, self._put_vote),
            Route(Endpoint.GET_ROUND, self._get_record),
            Route(Endpoint.GET_LABELS, self._get_labels),
            Route(Endpoint.GET_COUNT_EXPONENTS, self._get_count_exponents),
            Route(Endpoint.GET_TALLY, self._get_tally),
            Route(Endpoint.GET_DECISION, self._get_decision),
            Route(Endpoint.GET_SETTINGS, self._pass_request),
            Route(Endpoint.GET_VERSIONS, self._pass_request),
            Route(Endpoint.GET_TASK_FILE, self._get_task_part),
            Route(Endpoint.PUT_TASK_FILE, self._refuse_order),
            Route(Endpoint.GET_MEMBERS, self._pass_round_view),
            Route(Endpoint.GET_ATTENDANCE, self._pass_round_view),
            Route(Endpoint.GET_GENESIS, self._get_genesis),
            Route(Endpoint.GET_OPENAPI, self._get_openapi),
            *(Route(endpoint, self._refuse_order) for endpoint in orders),
            *self.list_monitoring_routes(),
        ]

    def list_monitoring_routes(self) -> list[Route]:
        return [
            Route(Endpoint.GET_METRICS, self._get_metrics),
            Route(Endpoint.GET_HEALTH, self._get_health),
        ]

    def attach_phone(self, phone: RunningPhone, host: EventLoopHost) -> None:
        self._phone, self._host, self._refresh = phone, host, None

    def set_obstacle(self, cause: Cause, reason: str) -> None:
        """Detach the phone, which cannot run for that reason."""
        if cause != "storage_failing":
            self._failed_phone = self._unstored_vote = None
        elif self._phone is not None and self._phone.is_ready:
            self._failed_phone = self._phone
        self._phone, self._host, self._obstacle = None, None, (cause, reason)
        self.notify_progress()

    def notify_progress(self) -> None:
        self._progress.set()
        self._progress.clear()
        self._record_stored_round()
        self._retire_failed_phone()
        phone = self._phone
        if (
            phone
            and (state := (phone.is_ready, phone.state.last_final_round)) != self._logged_state
        ):
            self._logged_state = state
            log_info("state_changed", is_ready=state[0], last_final_round=state[1])
            if phone.is_ready:
                self._status_time = -math.inf

    def _retire_failed_phone(self) -> None:
        if (phone := self._phone) is None or (failed := self._failed_phone) is None:
            return
        is_excluded = phone.refusal is not None or phone.state.contradiction is not None
        if is_excluded or phone.state.generation != failed.state.generation:
            self._failed_phone = self._unstored_vote = None
        elif self._ready_phone is not None:
            with contextlib.suppress(OSError):
                if self._unstored_vote is not None:
                    round_number, vote = self._unstored_vote
                    phone.submit_vote(round_number, vote.vector, vote.digest)
                self._failed_phone = self._unstored_vote = None

    @property
    def _ready_phone(self) -> RunningPhone | None:
        phone, host = self._phone, self._host
        return phone if phone and host and phone.is_ready and not host.failure.done() else None

    @property
    def _has_changed_task(self) -> bool:
        """Whether any round has had another task than the genesis, which may have returned."""
        phone = self._phone or self._failed_phone
        settings = phone.state.open_settings if phone else None
        return settings is not None and settings.has_changed_task

    def _has_first_task(self, round_number: int) -> bool:
        """Return whether that round is known to have the task of the genesis."""
        last_final_round = self._phone.state.last_final_round if self._phone else 0
        return round_number <= last_final_round + 1 and not self._has_changed_task

    @property
    def _open_settings(self) -> Settings:
        """The task of the open round, in the form that the checks of a vote take."""
        phone = self._ready_phone or self._failed_phone
        return Settings(**asdict(phone.open_task if phone else self._settings.task))

    def _record_stored_round(self) -> None:
        """After a failed write, the phone's memory can be ahead of its disk."""
        if self._phone and self._host and not self._host.failure.done():
            state = self._phone.state
            self._stored_round = (0, self._settings)  # without settings, it knows only these
            if state.open_settings is not None:
                self._stored_round = (state.last_final_round, state.open_settings)

    def _describe_status(self) -> PeerStatus:
        status = self._status
        held = self._phone.state.final_result if self._phone else None
        if self._has_changed_task or (held and held.statement.next_task):  # `status` can be older
            status = replace(status, key_sequence=max(1, status.key_sequence))
        if (phone := self._phone) is None:
            cause, reason = self._obstacle
            status = replace(
                status,
                peer=self._index,
                state="catching_up",
                cause=cause,
                progress=replace(status.progress, reason=reason),
            )
        else:
            if not self._is_status_current(phone):
                status = replace(status, pace=Pace(), accuracy=None)
            status = adapt_status(status, phone, self._is_connected)
        self._record_stored_round()
        number, settings = self._stored_round
        status = replace(
            status,
            last_final_round=number,
            first_missing_round=None if status.state == "ready" else number + 1,
            **select_status_settings(settings),
        )
        error = status.progress.reason if status.cause == "storage_failing" else None
        erased_round = status.last_final_round  # a phone stores no other peer's vote
        status = replace(
            status, intermittent=True, storage_error=error, last_erased_round=erased_round
        )
        return attach_diagnosis(status, time.time())

    async def _fetch_status(self) -> PeerStatus:
        """A ready phone waits briefly for a status of its own round, and longer for its first."""
        seconds = FIRST_STATUS_SECONDS if self._is_first_status_due else STATUS_TIMEOUT_SECONDS
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._request_status()
                while (phone := self._ready_phone) and not self._is_status_current(phone):
                    if not self._is_connected:
                        break
                    await self._wait_for_progress(STATUS_INTERVAL_SECONDS)
                    await self._request_status()
        return self._describe_status()

    def _is_status_current(self, phone: RunningPhone) -> bool:
        return self._status.last_final_round == phone.state.last_final_round

    async def _request_status(self) -> None:
        phone, host, is_ready = self._phone, self._host, self._ready_phone is not None
        interval = STATUS_INTERVAL_SECONDS * (1 if is_ready else 10)
        is_due = not self._refresh and time.monotonic() > self._status_time + interval
        # An earlier request may be backing off, since gateways refuse an unregistered phone.
        if phone and host and (is_due or (is_ready and not self._was_ready_at_refresh)):
            self._refresh, self._was_ready_at_refresh = asyncio.Event(), is_ready
            host.start_task(self._refresh_status(phone, self._refresh))
        if is_ready and self._refresh is not None:
            await self._refresh.wait()

    async def _refresh_status(self, phone: RunningPhone, done: asyncio.Event) -> None:
        status: PeerStatus | None = None

        async def read_status(session: Session, url: str) -> None:
            nonlocal status
            response = await read_target("/v1/status", session, url, 2 * STATUS_TIMEOUT_SECONDS)
            try:
                status = msgspec.json.decode(response.body, type=PeerStatus)
            except msgspec.DecodeError as error:
                raise FormatError(f"the status is invalid: {error}") from error
            self._status, self._is_connected = status, True
            is_behind = status.last_final_round < phone.state.last_final_round
            if phone.is_ready and (status.state != "ready" or is_behind):  # another may be newer
                raise ServerError("stale", "the gateway is catching up")

        with contextlib.suppress(RefusedError):
            await phone.try_servers(read_status, MINIMUM_FETCH_SECONDS)
        if self._refresh is done:  # otherwise a later request has replaced this one
            self._is_connected = status is not None
            self._is_first_status_due &= not (self._is_connected or self._was_ready_at_refresh)
            self._status_time, self._refresh = time.monotonic(), None
        done.set()

    async def _get_status(self, _: Request) -> Response:
        return build_json_response(await self._fetch_status())

    async def _get_health(self, _: Request) -> Response:
        if self._ready_phone is None:
            raise self._build_catching_up_error()
        return Response(b"ready\n", "text/plain")

    async def _get_metrics(self, _: Request) -> Response:
        from tallynet.runtime.api.metrics import render_status_metrics  # as for a peer

        status, counters = await self._fetch_status(), self.counters
        body = render_status_metrics(status, counters.sent_bytes, counters.received_bytes)
        return Response(body, PROMETHEUS_TYPE)

    async def _get_genesis(self, _: Request) -> Response:
        return Response(self._directory.genesis.encoded, MESSAGEPACK_TYPE)

    async def _get_openapi(self, _: Request) -> Response:
        return build_json_response(build_openapi_document())

    async def _refuse_order(self, _: Request) -> Response:
        message = (
            f"peer {self._index} is a phone; submit the operator's orders to an always-on peer"
        )
        raise ApiError(422, "invalid_order", message)

    async def _put_vote(self, request: Request) -> Response:
        round_number = parse_path_number(request, "round")
        timeout_seconds = parse_timeout(request, DEFAULT_VOTE_TIMEOUT_SECONDS)
        submitted = SubmittedVote(request, body := await request.read_body())
        vote = Vote(np.zeros(0, np.int32), hashlib.sha256(body).digest())  # until it is parsed
        is_same_task = submitted.task_digest in (None, self._settings.task_digest)
        if is_same_task and self._has_first_task(round_number):
            vote = submitted.parse_vote(self._settings)
        pending: VoteResult | None = None  # once this request's vector may have been stored

        def submit_vote() -> VoteResult | None:
            nonlocal pending, vote
            if (phone := self._ready_phone or self._failed_phone) is None:
                return None
            phone.ready_file_digest = submitted.ready_file_digest
            # Only the open round needs the vector, and the phone knows the task of no other one.
            is_open = (
                round_number == phone.last_decided_round + 1 == phone.state.last_final_round + 1
            )
            if is_open:
                vote = submitted.parse_vote(self._open_settings, self._has_changed_task)
            result = None
            if phone is self._ready_phone:
                with contextlib.suppress(OSError):  # the phone restarts, with or without the vote
                    result = phone.submit_vote(round_number, vote.vector, vote.digest)
            if result is None:
                if is_open and (not self._unstored_vote or self._unstored_vote[0] < round_number):
                    self._unstored_vote = (round_number, vote)
                unstored = self._unstored_vote
                is_kept = unstored and (unstored[0], unstored[1].digest) == (
                    round_number,
                    vote.digest,
                )
                result = VoteResult(VoteState.PENDING if is_kept else VoteState.CATCHING_UP)
            if result.state is VoteState.PENDING:
                pending = result
            is_unknown = result.state is VoteState.UNKNOWN and pending is not None and was_open
            is_waiting = result.state in (VoteState.PENDING, VoteState.CATCHING_UP)
            return None if is_waiting or is_unknown else result

        was_open = self._phone is None or round_number > self._phone.last_decided_round
        result = await self._poll_result(submit_vote, timeout_seconds)
        if result is None and pending is not None and pending.attempt:
            result = VoteResult(VoteState.ACKNOWLEDGED, pending.attempt)  # from before an abort
        if result is not None:
            self._status_time = -math.inf
            return build_vote_response(result, round_number, self._index, vote)
        if pending is None:
            raise self._build_catching_up_error()
        return build_json_response(Pending("pending"), 202)

    async def _get_record(self, request: Request) -> Response:
        def read_final_record() -> Response | None:
            phone = self._ready_phone
            return phone.read_final_record(number) if phone else None

        number, timeout_seconds = parse_path_number(request, "round"), parse_timeout(request)
        deadline = time.monotonic() + timeout_seconds
        is_final = await self._wait_until_final(number, timeout_seconds)
        assert self._phone is not None
        if not 1 <= number <= self._phone.state.last_final_round + 1:
            raise ApiError(404, "round_not_open", f"round {number} is not open yet")
        if not is_final:
            return await self._try_servers(partial(read_record, number), MINIMUM_FETCH_SECONDS)
        seconds = max(deadline - time.monotonic(), MINIMUM_FETCH_SECONDS)
        if (response := await self._poll_result(read_final_record, seconds)) is None:
            message = f"the record of round {number} is being fetched from the gateways"
            raise ApiError(503, "catching_up", message)
        return response

    async def _get_labels(self, request: Request) -> Response:
        return Response(serialize_vector((await self._fetch_labels(request)).labels), BINARY_TYPE)

    async def _get_count_exponents(self, request: Request) -> Response:
        if (exponents := (await self._fetch_labels(request)).count_exponents) is None:
            message = "the labels have no count exponents, because minimum_label_votes is 1"
            raise ApiError(404, "no_counts", message)
        return Response(exponents.tobytes(), BINARY_TYPE)

    async def _fetch_labels(self, request: Request) -> FinalLabels:
        def read_labels() -> FinalLabels | None:
            if (phone := self._ready_phone) is None or number > phone.state.last_final_round:
                return None
            if phone.are_labels_lost(number, start_time):
                raise ApiError(410, "lost", f"no server has the labels of round {number}")
            return phone.read_labels(number)

        number, start_time = parse_path_number(request, "round"), time.monotonic()
        parse_timeout(request)
        failed = self._failed_phone
        is_final = failed and number <= failed.state.last_final_round
        if failed and is_final and (labels := failed.read_stored_labels(number)):
            return labels
        _, seconds = await self._require_final_round(request)
        if (labels := await self._poll_result(read_labels, seconds)) is None:
            message = f"the labels of round {number} are being fetched from the gateways"
            raise ApiError(503, "catching_up", message)
        return labels

    async def _get_tally(self, request: Request) -> Response:
        # Otherwise only a gateway knows the round's probe_count.
        if self._ready_phone and self._has_first_task(parse_path_number(request, "round")):
            parse_row_range(request, self._settings.probe_count)
        is_partial = parse_boolean(request, "partial")
        _, seconds = await self._require_final_round(request)
        request.query["partial"] = "true"  # a gateway sends a large tally only in parts
        contents = []
        while True:
            read_tally = partial(read_result, _format_target(request))
            response = await self._try_servers(
                read_tally, max(seconds, MINIMUM_READ_SECONDS), "unavailable"
            )
            if is_partial or response.status not in (200, 206):
                return response
            contents.append(response.body)
            if response.status == 200:
                return response._replace(body=await run_in_thread(lambda: join_npz(contents)))
            start, _ = parse_row_range(request, MAXIMUM_PROBE_COUNT)
            request.query["start"] = str(start + read_shape(response.body)[0])

    async def _get_task_part(self, request: Request) -> Response:
        file_digest = parse_digest("file_digest", request.path_parameters["file_digest"])
        offset = parse_query_size(request, "offset", 0, MAXIMUM_TASK_FILE_BYTES)
        await self._wait_until_final(0, timeout_seconds := parse_timeout(request))
        read_part = partial(read_task_part, file_digest, offset)
        return await self._try_servers(read_part, max(timeout_seconds, MINIMUM_FETCH_SECONDS))

    async def _get_decision(self, request: Request) -> Response:
        parse_path_number(request, "height")
        deadline = time.monotonic() + parse_timeout(request)
        while (response := await self._pass_request(request)).status == 404 and (
            (remaining := deadline - time.monotonic()) > 0
        ):
            await self._wait_for_progress(min(remaining, POLL_INTERVAL_SECONDS))
        return response

    async def _pass_request(self, request: Request) -> Response:
        seconds = await self._wait_until_ready(request)
        return await self._try_servers(partial(read_result, _format_target(request)), seconds)

    async def _wait_until_ready(self, request: Request) -> float:
        """Return the seconds that a read may then take."""
        deadline = time.monotonic() + (timeout_seconds := parse_timeout(request))
        await self._wait_until_final(0, timeout_seconds)
        return max(deadline - time.monotonic(), MINIMUM_READ_SECONDS)

    async def _pass_round_view(self, request: Request) -> Response:
        """The answer names a final round, which must be this phone's or become so."""
        seconds = await self._wait_until_ready(request)
        read = partial(read_round_view, _format_target(request))
        response = await self._try_servers(read, seconds)
        number = parse_final_round(response) or 0
        if not await self._wait_until_final(number, MINIMUM_FETCH_SECONDS):
            raise ApiError(503, "catching_up", f"this phone is fetching the final round {number}")
        return response

    async def _try_servers(
        self,
        read: Callable[[Session, str], Awaitable[Response]],
        timeout_seconds: float,
        code: str = "catching_up",
    ) -> Response:
        response = None
        if (phone := self._ready_phone) is not None:
            with contextlib.suppress(RefusedError, OSError):
                response = await phone.try_servers(read, timeout_seconds)
        if response is None:
            raise ApiError(503, code, f"no gateway has answered within {timeout_seconds:g} s")
        return response

    async def _require_final_round(self, request: Request) -> tuple[int, float]:
        """Return the request's round once it is final, and the seconds that a fetch may take."""
        number, timeout_seconds = parse_path_number(request, "round"), parse_timeout(request)
        deadline = time.monotonic() + timeout_seconds
        if not await self._wait_until_final(number, timeout_seconds):
            explanation = explain_status(await self._fetch_status())
            raise ApiError(404, "not_final", f"round {number} is not final: {explanation}")
        return number, max(deadline - time.monotonic(), MINIMUM_FETCH_SECONDS)

    async def _wait_until_final(self, round_number: int, timeout_seconds: float) -> bool:
        """Return whether the round became final in time. Raise if the phone is catching up."""

        def check_round() -> bool | None:
            phone = self._ready_phone
            return (phone is not None and phone.state.last_final_round >= round_number) or None

        is_final = await self._poll_result(check_round, timeout_seconds)
        if self._ready_phone is None:
            raise self._build_catching_up_error()
        return bool(is_final)

    async def _poll_result(
        self, read: Callable[[], _Result | None], timeout_seconds: float
    ) -> _Result | None:
        deadline = time.monotonic() + timeout_seconds
        while (result := read()) is None and (remaining := deadline - time.monotonic()) > 0:
            await self._wait_for_progress(remaining)
        return result

    async def _wait_for_progress(self, timeout_seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._progress.wait()

    def _build_catching_up_error(self) -> ApiError:
        explanation = explain_status(self._describe_status())
        return ApiError(503, "catching_up", f"the peer is catching up: {explanation}")


def _format_target(request: Request) -> str:
    names = ("start", "stop", "partial", "permission", "include_unconfirmed", "round")
    query = urllib.parse.urlencode({n: request.query[n][:512] for n in names if n in request.query})
    return f"{request.path}?{query}"
