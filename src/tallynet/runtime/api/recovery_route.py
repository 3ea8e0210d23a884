"""`POST /v1/recovery`, through which the operator ends a height that has no quorum."""

import contextlib
import time
from functools import partial
from pathlib import Path

import msgspec

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.recovery_order import RecoveryOrder
from tallynet.protocol.roles.proposer.recovery import QUORUM_REFUSAL, RecoveryPlan
from tallynet.protocol.versions import VERSION_8
from tallynet.runtime.api.bodies import RecoveryRequest, RecoveryResult
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_timeout
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver
from tallynet.runtime.files import replace_file
from tallynet.runtime.logs import log_warning

DEFAULT_RECOVERY_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.5
_BALLOT_HEIGHTS_NAME = "recovery-heights.json"


class RecoveryRoute:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer
        self._ballot_heights: set[int] = set()  # an adopted decision does not show the recovery

    @property
    def _heights_path(self) -> Path:
        return self._driver.directory.state_path / _BALLOT_HEIGHTS_NAME

    def list_routes(self) -> list[Route]:
        return [
            Route(Endpoint.POST_RECOVERY, self.post_recovery),
            Route(Endpoint.POST_RECOVERY_FETCH, self.post_fetch),
        ]

    async def post_fetch(self, request: Request) -> Response:
        deadline = time.monotonic() + parse_timeout(request, DEFAULT_RECOVERY_TIMEOUT_SECONDS)
        while obstacle := self._peer.prepare_recovery(time.monotonic()):
            await self._wait_for_progress(deadline, obstacle)
        return self._build_result(self._driver.get_status().undecided_height)

    async def post_recovery(self, request: Request) -> Response:
        deadline = time.monotonic() + parse_timeout(request, DEFAULT_RECOVERY_TIMEOUT_SECONDS)
        try:
            body = msgspec.json.decode(await request.read_body(), type=RecoveryRequest)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ApiError(400, "invalid_body", str(error)) from error
        driver, order = self._driver, body.order
        if driver.get_status().undecided_height <= order.height:
            plan = self._verify_request(body)
            log_warning("recovery_ordered", height=order.height, lost_peers=order.lost_peers)
        while (height := driver.get_status().undecided_height) <= order.height:
            obstacle = self._peer.submit_recovery(plan, time.monotonic())
            if obstacle == QUORUM_REFUSAL:
                raise ApiError(409, "has_quorum", obstacle)
            await self._wait_for_progress(deadline, obstacle or "no decision was chosen in time")
        return self._build_result(height)

    def _build_result(self, height: int) -> Response:
        return build_json_response(RecoveryResult(height, self._read_ballot_heights()))

    def _read_ballot_heights(self) -> list[int]:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            content = self._heights_path.read_bytes()
            self._ballot_heights |= msgspec.json.decode(content, type=set[int])
        return sorted(self._ballot_heights)

    def _record_ballot_height(self, height: int) -> None:
        """It precedes the proposal, so that a command that is repeated after a restart finds it."""
        self._ballot_heights.add(height)
        if self._peer.cluster_version < VERSION_8:
            return
        try:
            replace_file(self._heights_path, msgspec.json.encode(self._read_ballot_heights()))
        except OSError as error:
            log_warning("recovery_height_not_saved", reason=str(error))

    async def _wait_for_progress(self, deadline: float, obstacle: str) -> None:
        self._driver.schedule_flush()
        if (remaining := deadline - time.monotonic()) <= 0:
            raise ApiError(503, "unavailable", obstacle)
        await self._driver.wait_for_progress(min(remaining, _POLL_SECONDS))

    def _verify_request(self, body: RecoveryRequest) -> RecoveryPlan:
        """A restored chain can predate a revocation, or the rotation to the key of `body`."""
        keyring, order = self._peer.keyring, body.order
        key_orders = keyring.select_orders(body.key_orders)
        keyring = keyring.apply_orders(key_orders)
        signer = keyring.apply_orders(keyring.select_orders(body.rotations))
        if not (signer.is_authorized(order) and all(map(signer.is_authorized, body.removals))):
            raise ApiError(422, "invalid_signature", "the operator has not signed this recovery")
        if reason := self._find_mismatch(order, body):
            raise ApiError(422, "invalid_order", reason)
        registered = self._peer.registry.members
        # Those of a later key await the decision that records its rotation.
        removals = tuple(
            item
            for item in body.removals
            if item.index in registered and keyring.is_authorized(item)
        )
        lost_peers = PeerSet.from_indices(order.lost_peers)
        report_proposal = partial(self._record_ballot_height, order.height)
        return RecoveryPlan(lost_peers, removals, key_orders, report_proposal)

    def _find_mismatch(self, order: RecoveryOrder, body: RecoveryRequest) -> str:
        status, registry = self._driver.get_status(), self._peer.registry
        if (order.proposer, order.height) != (status.peer, status.undecided_height):
            return f"the order is for peer {order.proposer} at height {order.height}"
        if tuple(removal.index for removal in body.removals) != order.lost_peers:
            return "the removals are not those of the lost peers"
        if status.peer in order.lost_peers:
            return f"peer {status.peer} is named as lost, but is the one that recovers"
        for index in filter(registry.is_unused_index, order.lost_peers):
            return f"peer {index} is named as lost, but is not registered at this height"
        for index in PeerSet.from_indices(order.lost_peers) & registry.indices - registry.acceptors:
            return (
                f"peer {index} is named as lost, but is intermittent, so no poll shows whether it "
                "runs; recover without it, then remove it with `tallynet membership revoke`"
            )
        if not self._peer.is_proposer_candidate:
            if status.proposer is None:
                return (
                    f"peer {status.peer} cannot propose, and reaches no registered server; start "
                    "one at its address, from a copy of its peer.key, peer.json and genesis.msgpack"
                )
            return f"peer {status.peer} cannot propose; use a server such as peer {status.proposer}"
        return ""
