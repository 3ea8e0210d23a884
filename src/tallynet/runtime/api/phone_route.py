"""The route that registers a batch of phones."""

import time

import msgspec

from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.runtime.api.bodies import Pending, RegisteredPhones
from tallynet.runtime.api.diagnosis import explain_status
from tallynet.runtime.api.endpoints import Endpoint
from tallynet.runtime.api.exchange import ApiError, Request, Response, build_json_response
from tallynet.runtime.api.parameters import parse_timeout
from tallynet.runtime.api.router import Route
from tallynet.runtime.driver import Driver

DEFAULT_TIMEOUT_SECONDS = 60.0


class PhoneRoute:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._peer = driver.peer

    def list_routes(self) -> list[Route]:
        return [Route(Endpoint.POST_PHONES, self.post_phones)]

    async def post_phones(self, request: Request) -> Response:
        deadline = time.monotonic() + parse_timeout(request, DEFAULT_TIMEOUT_SECONDS)
        try:
            batch = msgspec.json.decode(await request.read_body(), type=PhoneBatch)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ApiError(400, "invalid_body", str(error)) from error
        verified_sequence = None
        while True:
            if not self._driver.is_ready:  # its keys may be out of date
                explanation = explain_status(self._driver.get_status())
                raise ApiError(503, "catching_up", f"the peer is not ready: {explanation}")
            keyring = self._peer.keyring
            if keyring.sequence != verified_sequence and not keyring.is_authorized(batch):
                message = "no current key has signed the batch, or may issue its indices"
                raise ApiError(422, "invalid_signature", message)
            verified_sequence = keyring.sequence
            if not self._peer.registry.accepts_batch(batch):
                return build_json_response(RegisteredPhones(self._list_refused_indices(batch)))
            self._driver.requests.submit_phone_batch(batch, time.monotonic())
            self._driver.schedule_flush()
            if (remaining := deadline - time.monotonic()) <= 0:
                return build_json_response(Pending("pending"), 202)
            await self._driver.wait_for_progress(remaining)

    def _list_refused_indices(self, batch: PhoneBatch) -> list[int]:
        find_member = self._peer.registry.find_member
        return [
            index
            for index in range(batch.first_index, batch.stop_index)
            if (member := find_member(index)) is None or member.signing_key != batch.get_key(index)
        ]
