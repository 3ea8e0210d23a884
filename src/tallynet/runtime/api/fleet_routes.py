"""The routes that describe the other peers: the members, their attendance and their releases."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar, cast

import msgspec

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision, Final
from tallynet.protocol.records.registry import Registry
from tallynet.runtime.api.bodies import (
    Attendance,
    CohortAttendance,
    EnrollmentKeyEntry,
    FleetVersions,
    MemberEntry,
    MemberList,
)
from tallynet.runtime.api.diagnosis import explain_status
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_timeout
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver

DEFAULT_ATTENDANCE_TIMEOUT_SECONDS = 5.0
DEFAULT_VERSIONS_TIMEOUT_SECONDS = 30.0  # the poll waits for each silent peer
_POLL_SECONDS = 0.5
# Between two steps, the peer handles its other events.
_DECISIONS_PER_STEP = 16
_MEMBERS_PER_STEP = 500

_Reply = TypeVar("_Reply")


class FleetRoutes:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer
        self._requests = driver.requests
        # An index of the decisions below `_next_height`, built by the first request for members.
        self._next_height = BOOTSTRAP_HEIGHT
        self._joined_peers: dict[int, PeerSet] = {}  # by the first round in which they could vote
        self._once_expired = NO_PEERS
        self._last_voters: dict[int, PeerSet] = {}  # by round: the peers with no later vote

    def list_routes(self) -> list[Route]:
        return [
            Route(Endpoint.GET_MEMBERS, self.get_members),
            Route(Endpoint.GET_ATTENDANCE, self.get_attendance),
            Route(Endpoint.GET_VERSIONS, self.get_versions),
        ]

    async def get_members(self, _: Request) -> Response:
        while self._index_decisions():  # noqa: ASYNC110 (it only yields to other events)
            await asyncio.sleep(0)
        if (status := self._driver.get_status()).state != "ready":  # the list may be out of date
            raise ApiError(503, "catching_up", f"the peer is not ready: {explain_status(status)}")
        unconfirmed = map(
            self._requests.read_decision, range(status.height, status.undecided_height)
        )
        for encoded in filter(None, unconfirmed):
            self._index_joins(Decision.decode_record(encoded))
        registry = self._peer.registry  # a decision between two steps does not change it
        leaving = sorted(self._peer.keyring.accepted_removals)
        removed = sorted(self._peer.registry.removed)
        orders, unrevoked = self._peer.keyring.orders, set(self._peer.keyring.enrollment_orders)
        keys = [
            EnrollmentKeyEntry(order.first_index, order.stop_index, order not in unrevoked)
            for order in orders
            if order.action == "enroll"
        ]
        first_rounds, last_rounds = dict(self._joined_peers), self._last_voters
        entries = bytearray()
        for start in range(0, registry.indices.index_limit, _MEMBERS_PER_STEP):
            if peers := PeerSet.from_range(start, start + _MEMBERS_PER_STEP) & registry.indices:
                page = _list_entries(registry, peers, first_rounds, last_rounds)
                entries += b"," + msgspec.json.encode(page)[1:-1]
                await asyncio.sleep(0)
        entries[:1], height = b"[", status.undecided_height
        entries += b"]"
        members = cast(list[MemberEntry], msgspec.Raw(entries))  # 130 MB for 1,000,000 phones
        expired = registry.expired.build_array().tolist()
        return build_json_response(
            MemberList(status.last_final_round, members, height, leaving, removed, keys, expired)
        )

    async def get_attendance(self, request: Request) -> Response:
        timeout_seconds = parse_timeout(request, DEFAULT_ATTENDANCE_TIMEOUT_SECONDS)
        reply = await self._ask_proposer(self._requests.fetch_attendance, timeout_seconds)
        status = self._driver.get_status()
        unconfirmed = self._requests.find_unconfirmed_peers()
        excused = reply.admitted | reply.unreachable | self._peer.registry.non_voting
        is_complete = self._requests.has_all_votes(reply)
        cohorts = {
            name: CohortAttendance(
                registered_count=len(indices),
                vote_count=len(indices & reply.admitted),
                not_voted=(indices - excused).build_array().tolist() if is_complete else [],
                unreachable=list(indices & reply.unreachable),
                unreachable_voters=list(indices & reply.unreachable & reply.admitted),
                not_confirmed=(indices & unconfirmed).build_array().tolist(),
            )
            for name, indices in self._peer.registry.cohorts.items()
        }
        round_number = status.last_final_round + 1
        return build_json_response(
            Attendance(round_number, status.attempt, reply.is_voting, cohorts, is_complete)
        )

    async def get_versions(self, request: Request) -> Response:
        timeout_seconds = parse_timeout(request, DEFAULT_VERSIONS_TIMEOUT_SECONDS)
        reply = await self._ask_proposer(self._requests.fetch_versions, timeout_seconds)
        silent, versions = self._peer.registry.acceptors - reply.responders, reply.versions
        current, too_old = reply.responders - versions.upgraded, silent & versions.too_old
        groups = (current, versions.upgraded, too_old, silent - too_old)
        return build_json_response(FleetVersions(self._peer.cluster_version, *map(list, groups)))

    async def _ask_proposer(
        self, fetch_reply: Callable[[float], _Reply | None], timeout_seconds: float
    ) -> _Reply:
        deadline = time.monotonic() + timeout_seconds
        while (
            not self._driver.is_ready  # its open round may be final already
            or (reply := fetch_reply(time.monotonic())) is None
        ):
            self._driver.schedule_flush()
            if (remaining := deadline - time.monotonic()) <= 0:
                explanation = explain_status(self._driver.get_status())
                raise ApiError(503, "unavailable", f"no proposer has answered: {explanation}")
            await self._driver.wait_for_progress(min(remaining, _POLL_SECONDS))
        return reply

    def _index_joins(self, decision: Decision) -> None:
        next_round = decision.compute_next_position().round_number
        registered = PeerSet.from_indices(decision.phones.registrations if decision.phones else ())
        self._once_expired |= decision.expired_phones
        if peers := decision.joined_peers | (registered & self._once_expired):
            self._joined_peers[next_round] = self._joined_peers.get(next_round, NO_PEERS) | peers

    def _index_decisions(self) -> bool:
        """Read the next decisions. Return whether there may be more."""
        finals: dict[int, PeerSet] = {}
        stop_height = self._next_height + _DECISIONS_PER_STEP
        while self._next_height < stop_height:
            if (encoded := self._requests.read_confirmed_decision(self._next_height)) is None:
                break
            decision = Decision.decode_record(encoded)
            self._index_joins(decision)
            if isinstance(decision.outcome, Final):
                finals[decision.round_number] = decision.outcome.participants
            self._next_height += 1
        if finals:
            rounds, later_voters = self._last_voters | finals, NO_PEERS
            self._last_voters = {}
            for number in sorted(rounds, reverse=True):
                if peers := rounds[number] - later_voters:
                    self._last_voters[number] = peers
                    later_voters |= peers
        return self._next_height == stop_height


def _list_entries(
    registry: Registry,
    peers: PeerSet,
    joined_peers: dict[int, PeerSet],
    last_voters: dict[int, PeerSet],
) -> list[MemberEntry]:
    first_rounds, last_rounds = (
        {index: number for number, indices in sets.items() for index in indices & peers}
        for sets in (joined_peers, last_voters)
    )
    return [
        MemberEntry(
            index=member.index,
            host=member.host,
            port=member.port,
            cohort=member.cohort,
            outbound_only=not member.accepts_inbound,
            intermittent=member.is_intermittent,
            first_round=first_rounds.get(member.index, 1),
            last_round=last_rounds.get(member.index),
        )
        for member in map(registry.members.__getitem__, peers)
    ]
