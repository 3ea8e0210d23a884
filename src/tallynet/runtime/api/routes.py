"""The request handlers. openapi.py and docs/http-api.md describe them."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, Settings
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.runtime.api.bodies import (
    BINARY_TYPE,
    MESSAGEPACK_TYPE,
    MembershipRequest,
    Pending,
)
from tallynet.runtime.api.diagnosis import append_fault, explain_status
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.npz import NpzEncoder, estimate_body_bytes
from tallynet.runtime.api.openapi import build_openapi_document
from tallynet.runtime.api.parameters import (
    parse_boolean,
    parse_path_number,
    parse_row_range,
    parse_timeout,
)
from tallynet.runtime.api.router import Route
from tallynet.runtime.api.settings_routes import check_last_order
from tallynet.runtime.api.status import collect_peer_status
from tallynet.runtime.api.votes import (
    DEFAULT_VOTE_TIMEOUT_SECONDS,
    SubmittedVote,
    build_conflict_error,
    build_vote_response,
)
from tallynet.runtime.driver import Driver
from tallynet.runtime.tasks import run_in_thread
from tallynet.tally.labels import Labels
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.vector import (
    get_vector_buffer,
)

# Tallies, and labels that a peer has missed, come from other peers. Without this minimum, a read
# with the default timeout of 0 would fail on a healthy network.
MINIMUM_FETCH_SECONDS = 10.0
MINIMUM_CAPACITY_WAIT_SECONDS = 30.0  # below the time that `Client` waits beyond `timeout`
TALLY_RELEASE_SECONDS = 10.0  # of waiting for capacity; the tally is then freed, and fetched again
_FETCH_POLL_SECONDS = 0.9  # `Peer` keeps fetching while a request is repeated once a second
# Votes and decisions report their progress. A vote's poll only renews the lease of a closed set.
_WAIT_POLL_SECONDS = DEFAULT_TIMING.demand_lease_seconds / 2
MAX_PHONE_TALLY_BYTES = 2**26  # a gateway and its worker copy the answer several times

_Result = TypeVar("_Result")


class Routes:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer
        self._requests = driver.requests
        self._npz_encoder = NpzEncoder()
        self._label_bodies = weakref.WeakValueDictionary[tuple[int, str], memoryview]()

    def list_routes(self) -> list[Route]:
        return [
            Route(Endpoint.GET_STATUS, self.get_status),
            Route(Endpoint.PUT_VOTE, self.put_vote),
            Route(Endpoint.GET_ROUND, self.get_record),
            Route(Endpoint.GET_LABELS, self.get_labels),
            Route(Endpoint.GET_COUNT_EXPONENTS, self.get_count_exponents),
            Route(Endpoint.GET_TALLY, self.get_tally),
            Route(Endpoint.GET_DECISION, self.get_decision),
            Route(Endpoint.GET_GENESIS, self.get_genesis),
            Route(Endpoint.POST_MEMBERSHIP, self.post_membership),
            Route(Endpoint.POST_MEMBERSHIP_CANCEL, self.cancel_removals),
            Route(Endpoint.GET_OPENAPI, self.get_openapi),
        ]

    async def get_status(self, _: Request) -> Response:
        return build_json_response(collect_peer_status(self._driver))

    async def put_vote(self, request: Request) -> Response:
        round_number = parse_path_number(request, "round")
        timeout_seconds = parse_timeout(request, DEFAULT_VOTE_TIMEOUT_SECONDS)
        submitted = SubmittedVote(request, await request.read_body())
        is_same_task = submitted.task_digest in (None, self._get_settings(round_number).task_digest)
        # A peer that is catching up may not know of another task yet.
        if is_same_task and round_number <= self._peer.last_decided_round + 1:
            self._parse_vote(submitted, round_number)
        pending: VoteResult | None = None
        was_decided = round_number <= self._peer.last_decided_round

        def submit_vote() -> VoteResult | None:
            nonlocal pending
            if not self._driver.is_confirmed:
                return None
            if submitted.ready_file_digest is not None:
                self._requests.report_task_readiness(submitted.ready_file_digest, time.monotonic())
            vote = self._parse_vote(submitted, round_number)
            result = self._requests.submit_vote(round_number, vote, time.monotonic())
            self._driver.schedule_flush()
            if result.state is VoteState.PENDING:
                pending = result
            if result.state is VoteState.UNKNOWN and pending is not None and not was_decided:
                return None  # 409 claims no effect, but this request's vector may be counted
            if result.state is VoteState.ROUND_NOT_OPEN and not self._driver.is_ready:
                return None  # the round may have opened since this peer closed its connections
            return None if result.state in (VoteState.PENDING, VoteState.CATCHING_UP) else result

        result = await self._poll_result(submit_vote, timeout_seconds)
        if result is None and pending is not None and pending.attempt:
            result = VoteResult(VoteState.ACKNOWLEDGED, pending.attempt)  # from before an abort
        if result is None:
            # 503 claims that the request had no effect, which is certain in a decided round.
            if pending is not None and (self._driver.is_ready or not was_decided):
                return build_json_response(Pending("pending"), 202)
            raise self._build_catching_up_error()
        index = self._driver.directory.config.member.index
        vote = self._parse_vote(submitted, round_number)
        return build_vote_response(result, round_number, index, vote)

    def _parse_vote(self, submitted: SubmittedVote, round_number: int) -> Vote:
        history = self._peer.keyring.settings
        file, is_future = history.announced_task, round_number > self._peer.last_decided_round + 1
        if is_future and file and submitted.task_digest == file.task.task_digest:
            raise build_conflict_error(VoteState.ROUND_NOT_OPEN, round_number)
        settings = history.get_settings(round_number)
        return submitted.parse_vote(settings, history.has_changed_task(round_number))

    async def get_record(self, request: Request) -> Response:
        round_number = parse_path_number(request, "round")
        await self._wait_until_final(round_number, parse_timeout(request))
        if (record := self._requests.get_record(round_number)) is None:
            raise ApiError(404, "round_not_open", f"round {round_number} is not open yet")
        if request.phone is not None and parse_boolean(request, "omit_participants"):
            record = replace(record, participants=[])  # the phone takes them from the decision
        return build_json_response(record)

    async def get_labels(self, request: Request) -> Response:
        labels = await self._fetch_labels(request)
        return self._build_shared_response(request, "labels", get_vector_buffer(labels.vector))

    async def get_count_exponents(self, request: Request) -> Response:
        if (exponents := (await self._fetch_labels(request)).count_exponents) is None:
            message = "the labels have no count exponents, because minimum_label_votes is 1"
            raise ApiError(404, "no_counts", message)
        return self._build_shared_response(request, "exponents", memoryview(exponents.tobytes()))

    def _build_shared_response(self, request: Request, kind: str, body: memoryview) -> Response:
        """Equal bodies in transfer are one object, which counts once toward the transfer limit."""
        key = (parse_path_number(request, "round"), kind)
        return Response(self._label_bodies.setdefault(key, body), BINARY_TYPE)

    async def _fetch_labels(self, request: Request) -> Labels:
        round_number = parse_path_number(request, "round")
        deadline = time.monotonic() + parse_timeout(request)
        if labels := await self._driver.wait_for_chosen_labels(round_number, deadline):
            return labels
        labels = await self._fetch_final_result(
            round_number,
            deadline - time.monotonic(),
            lambda: self._requests.read_labels(round_number, time.monotonic()),
            lambda: self._requests.list_lost_rounds()[0],
        )
        if labels is None:
            message = f"the labels of round {round_number} are being fetched from other peers"
            raise ApiError(503, "catching_up", append_fault(message, self._driver.get_status()))
        return labels

    async def get_tally(self, request: Request) -> Response:
        round_number = parse_path_number(request, "round")
        deadline = time.monotonic() + (timeout_seconds := parse_timeout(request))
        if round_number > self._peer.last_decided_round + 1:  # an order can change its settings
            parse_row_range(request, MAXIMUM_PROBE_COUNT)
            await self._require_final_round(round_number, timeout_seconds)
        start, stop = parse_row_range(request, self._get_settings(round_number).probe_count)
        is_partial, requested_stop = parse_boolean(request, "partial"), stop
        await self._wait_until_final(0, timeout_seconds)  # until then, its keys may be out of date
        self._check_permission(round_number, request)

        def read_tallies() -> list[PagedTally] | None:
            permission = self._check_permission(round_number, request)  # keys can rotate
            if not self._requests.is_retained(round_number):
                retention = f"the first retained round is {self._requests.first_retained_round}"
                raise ApiError(410, "expired", f"round {round_number} has no tally; {retention}")
            if start == stop:
                return []
            tally = self._requests.read_tally(
                round_number, start, stop, time.monotonic(), permission, is_partial
            )
            return None if tally is None else [tally]

        async def fetch_tallies(fetch_deadline: float) -> list[PagedTally]:
            tallies = await self._fetch_final_result(
                round_number,
                fetch_deadline - time.monotonic(),
                read_tallies,
                lambda: self._requests.list_lost_rounds()[1],
            )
            if tallies is None:
                message = (
                    f"too few peers have answered with intact parts of round {round_number}'s tally"
                )
                raise ApiError(503, "unavailable", append_fault(message, self._driver.get_status()))
            return tallies

        tallies = await fetch_tallies(deadline)
        stop, is_partial = tallies[0].stop if tallies else stop, False  # for a second fetch
        if request.phone is not None and estimate_body_bytes(*tallies) > MAX_PHONE_TALLY_BYTES:
            message = (
                f"rows {start} to {stop - 1} exceed the {MAX_PHONE_TALLY_BYTES} bytes that a phone "
                "can read at once; give start and stop, or upgrade the phone"
            )
            raise ApiError(413, "body_too_large", message)
        key = (round_number, start, stop)
        body = await self._build_tally_body(request, key, tallies, fetch_tallies, deadline)
        return Response(body, BINARY_TYPE, 200 if stop == requested_stop else 206)

    async def _build_tally_body(
        self,
        request: Request,
        key: tuple[int, int, int],
        tallies: list[PagedTally],
        fetch_tallies: Callable[[float], Awaitable[list[PagedTally]]],
        deadline: float,
    ) -> memoryview:
        """A wait for capacity does not hold the encoder's lock, and a long one holds no tally."""
        byte_count = 0  # the encoder's latest requirement, which is 0 for a shared body

        async def require_capacity(required_bytes: int) -> None:
            nonlocal byte_count
            byte_count = required_bytes
            async with asyncio.timeout(0):
                await request.wait_for_capacity(byte_count)

        class_count = self._get_settings(key[0]).class_count
        deadline = max(deadline, time.monotonic() + MINIMUM_CAPACITY_WAIT_SECONDS)
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                while True:
                    with contextlib.suppress(TimeoutError):
                        return await self._npz_encoder.encode_tally(
                            key, require_capacity, class_count, *tallies
                        )
                    try:
                        async with asyncio.timeout(TALLY_RELEASE_SECONDS):
                            await request.wait_for_capacity(byte_count)
                    except TimeoutError:
                        tallies.clear()
                        await request.wait_for_capacity(byte_count)
                        tallies = await fetch_tallies(deadline)
        except TimeoutError:
            message = "other clients of this peer are still reading large tallies"
            raise ApiError(503, "unavailable", message) from None

    async def get_decision(self, request: Request) -> Response:
        height = parse_path_number(request, "height")
        read_decision = self._requests.read_confirmed_decision
        if parse_boolean(request, "include_unconfirmed"):
            read_decision = self._requests.read_decision
        decision = await self._poll_result(lambda: read_decision(height), parse_timeout(request))
        if decision is not None:
            return Response(decision, MESSAGEPACK_TYPE)
        if not self._driver.is_ready:
            raise self._build_catching_up_error()
        raise ApiError(
            404, "not_decided", f"this peer knows no confirmed decision at height {height}"
        )

    async def get_genesis(self, _: Request) -> Response:
        return Response(self._driver.directory.genesis.encoded, MESSAGEPACK_TYPE)

    async def post_membership(self, request: Request) -> Response:
        try:
            body = msgspec.json.decode(await request.read_body(), type=MembershipRequest)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ApiError(400, "invalid_body", str(error)) from error
        keyring = self._peer.keyring
        if not self._driver.is_ready:  # its keys may be out of date
            raise self._build_catching_up_error()
        await run_in_thread(lambda: _verify_changes(keyring, body))
        if keyring is not self._peer.keyring or not self._driver.is_ready:
            raise self._build_catching_up_error()
        for removal in filter(self._peer.registry.names_other_key, body.removals):
            message = f"index {removal.index} was issued twice; the revoked key is not registered"
            raise ApiError(409, "other_key", message)
        if body.key_orders:
            check_last_order(self._driver, body.key_orders)
            self._requests.submit_key_orders(body.key_orders, time.monotonic())
        if body.removals:
            self._requests.submit_removals(body.removals, time.monotonic())
        self._driver.schedule_flush()
        return build_json_response(Pending("pending"), 202)

    async def cancel_removals(self, _: Request) -> Response:
        cancelled = self._requests.cancel_removals(time.monotonic())
        self._driver.schedule_flush()
        return build_json_response(cancelled)

    async def get_openapi(self, _: Request) -> Response:
        return build_json_response(build_openapi_document())

    def _get_settings(self, round_number: int) -> Settings:
        return self._peer.keyring.get_settings(round_number)

    def _check_permission(self, round_number: int, request: Request) -> TallyPermission | None:
        text = request.query.get("permission")
        try:
            permission = TallyPermission.parse_text(text) if text else None
        except ValueError as error:
            raise ApiError(403, "permission_required", str(error)) from error
        minimum_label_votes = self._get_settings(round_number).minimum_label_votes
        if not self._requests.is_tally_permitted(round_number, permission, request.phone):
            index = self._driver.directory.config.member.index
            message = (
                f"labels need {minimum_label_votes} votes, so the tally needs the "
                f"operator's permission for round {round_number} and peer "
                f"{index if request.phone is None else request.phone}; "
                "`tallynet round permit` signs it"
            )
            raise ApiError(403, "permission_required", message)
        # Where none is needed, its signature and values are unchecked, so no other peer gets it.
        return permission if minimum_label_votes > 1 else None

    async def _wait_until_final(self, round_number: int, timeout_seconds: float) -> bool:
        """Return whether the round became final in time. Raise if the peer is catching up."""
        driver = self._driver
        is_final = await self._poll_result(
            lambda: (driver.is_confirmed and driver.peer.last_final_round >= round_number) or None,
            timeout_seconds,
        )
        if not (is_final or driver.is_ready):
            raise self._build_catching_up_error()
        return bool(is_final)

    async def _require_final_round(self, round_number: int, timeout_seconds: float) -> None:
        if not await self._wait_until_final(round_number, timeout_seconds):
            explanation = explain_status(self._driver.get_status())
            raise ApiError(404, "not_final", f"round {round_number} is not final: {explanation}")

    async def _fetch_final_result(
        self,
        round_number: int,
        timeout_seconds: float,
        read: Callable[[], _Result | None],
        list_lost_rounds: Callable[[], list[int]],
    ) -> _Result | None:
        """Wait until the round is final, then until `read` has its result from other peers."""
        deadline = time.monotonic() + timeout_seconds
        await self._require_final_round(round_number, timeout_seconds)

        # A lost round is searched again, because a device may have returned with a copy.
        loss_time = time.monotonic() + MINIMUM_FETCH_SECONDS

        def request_result() -> _Result | None:
            self._driver.schedule_flush()
            result = read()
            if (
                result is None
                and time.monotonic() >= loss_time
                and round_number in list_lost_rounds()
            ):
                message = f"no server or connected device has this data of round {round_number}"
                raise ApiError(410, "lost", message)
            return result

        fetch_seconds = max(deadline - time.monotonic(), MINIMUM_FETCH_SECONDS)
        return await self._poll_result(request_result, fetch_seconds, _FETCH_POLL_SECONDS)

    async def _poll_result(
        self,
        read: Callable[[], _Result | None],
        timeout_seconds: float,
        interval_seconds: float = _WAIT_POLL_SECONDS,
    ) -> _Result | None:
        """Call `read` after each progress of the peer, until it has a result or the time is up."""
        deadline = time.monotonic() + timeout_seconds
        while (result := read()) is None and (remaining := deadline - time.monotonic()) > 0:
            await self._driver.wait_for_progress(min(remaining, interval_seconds))
        return result

    def _build_catching_up_error(self) -> ApiError:
        explanation = explain_status(self._driver.get_status())
        return ApiError(503, "catching_up", f"the peer is catching up: {explanation}")


def _verify_changes(keyring: Keyring, request: MembershipRequest) -> None:
    for removal in request.removals:
        if not keyring.is_authorized(removal):
            message = (
                f"the removal of peer {removal.index} is not signed with the operator key that "
                "the network has now; submit a rotation before what its new key has signed"
            )
            raise ApiError(422, "invalid_signature", message)
    for order in request.key_orders[-1:]:
        if order not in (*keyring.orders, *keyring.select_orders(request.key_orders)):
            message = f"key order {order.sequence} is not signed with the current operator key"
            if order.sequence <= keyring.sequence:
                message = (
                    f"key order {order.sequence} is stale: it is not newer than order "
                    f"{keyring.sequence}, which the network has recorded"
                )
            raise ApiError(422, "invalid_signature", message)
