"""What the steps of one visit share: the state, the key, and requests to the gateways."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from tallynet.phone.failover import Failover
from tallynet.phone.interface import Application
from tallynet.phone.platform import SOCKET_TIMEOUT_SECONDS, HttpRequest, Platform, ServerError
from tallynet.phone.state import PhoneState
from tallynet.runtime.logs import log_info
from tallynet.voter_protocol.access import Access, encode_authorization
from tallynet.voter_protocol.bodies import (
    MAX_LIST_COUNT,
    Body,
    decode_body,
    encode_body,
    require_section,
)
from tallynet.voter_protocol.certificates import (
    Signed,
    VerificationError,
    follow_lists,
    verify_certificate,
)
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.keys import SigningKey
from tallynet.voter_protocol.statements import ServerList, ServerStatement, Statement, TaskFile

SERVER_ERRORS = (ServerError, FormatError, VerificationError)

_ServerStatement = TypeVar("_ServerStatement", bound=ServerStatement)
_Result = TypeVar("_Result")


def log_failure(url: str, error: Exception) -> ServerError:
    """Return `error`, which is one of `SERVER_ERRORS`, with a code."""
    if not isinstance(error, ServerError):
        error = ServerError("invalid_answer", str(error))
    log_info("gateway_request_failed", remote=url, code=error.code, reason=error.message)
    return error


class RoundsReplacedError(Exception):
    """A server list has replaced rounds, so the visit must begin again."""


@dataclass(frozen=True)
class Session:
    state: PhoneState
    shipped_list: ServerList
    key: SigningKey
    application: Application
    failover: Failover
    platform: Platform
    has_task: Callable[[TaskFile], bool] = lambda _: False
    ticket: bytes = b""  # it lets the phone read before it is registered

    def save_state(self) -> None:
        self.platform.write_state(self.state)

    def sign_statement(self, statement: Statement | bytes) -> Signed:
        return Signed.sign_statement(statement, self.state.voter, self.key)

    def find_ready_file(self) -> bytes | None:
        """Return the digest of the announced task's file, if the application has that task."""
        file = self.state.announced_task
        return file.file_digest if file and self.has_task(file) else None

    def list_urls(self) -> list[str]:
        return [server.url for server in self._get_address_list().servers]

    async def try_servers(self, use_server: Callable[[str], Awaitable[_Result]]) -> _Result | None:
        """Return the first result of `use_server`, which takes a URL, or None at the deadline."""
        while url := await self.failover.select_server(self.list_urls()):
            try:
                return await use_server(url)
            except RoundsReplacedError:
                continue
            except SERVER_ERRORS as error:
                self.failover.record_failure(url, log_failure(url, error), len(self.list_urls()))
        return None

    async def send_request(
        self,
        url: str,
        route: str,
        body: Body | None = None,
        query: dict[str, int | str] | None = None,
        socket_timeout_seconds: float = SOCKET_TIMEOUT_SECONDS,
    ) -> tuple[int, Body]:
        """GET, or PUT `body`. Store the server lists of the answer, and return it."""
        content = None if body is None else encode_body(body)
        state, generation = self.state, self.state.generation
        newest_list, received_lists = state.server_list, list[Signed]()
        while True:
            timeout_seconds = self.failover.remaining_seconds
            if timeout_seconds <= 0 or self.failover.get_retry_delay(url):
                raise ServerError("not_sent", "the deadline or Retry-After forbids a request")
            request = HttpRequest(
                url,
                route,
                {"list": newest_list.sequence, "issued": newest_list.issue_time, **(query or {})},
                content,
                self._get_address_list().tls_root,
                timeout_seconds,
                socket_timeout_seconds,
                self.failover.connect_timeout_seconds,
                self._authorize_read(newest_list) if body is None else "",
            )
            try:
                status, data = await self.platform.send_request(request)
            except ServerError as error:
                self.failover.record_retry_after(url, error)
                raise
            answer = decode_body(data, is_interrupted=body is None)
            if state.generation != generation:  # by a concurrent request
                raise RoundsReplacedError
            named_list = newest_list
            newest_list, _ = follow_lists(named_list, answer.server_lists)
            received_lists += answer.server_lists
            is_continued = len(answer.server_lists) >= MAX_LIST_COUNT or answer.repeat is not None
            if newest_list is named_list or not is_continued:
                break
        self._store_lists(received_lists)
        if answer.repeat is not None:
            raise VerificationError("the answer asks for a repetition, and has no later list")
        return status, answer

    def verify_answer(
        self, answer: Body, *statement_types: type[_ServerStatement]
    ) -> tuple[Signed, _ServerStatement]:
        signed = require_section(answer.signed, "signed")
        return signed, verify_certificate(signed, self.state.server_list, *statement_types)

    def _authorize_read(self, server_list: ServerList) -> str:
        access = Access(server_list.network_id, server_list.sequence, self.state.voter, self.ticket)
        return encode_authorization(self.sign_statement(access))

    def _get_address_list(self) -> ServerList:
        """A later shipped list supplies only addresses: adopting it could skip a recovery."""
        held = self.state.server_list
        is_later = self.shipped_list.is_later_than(held.sequence, held.issue_time)
        return self.shipped_list if is_later else held

    def _store_lists(self, received_lists: list[Signed]) -> None:
        """One write stores them all, since a list in between may have no URL that still works."""
        server_list, first_round = follow_lists(self.state.server_list, received_lists)
        if server_list is self.state.server_list:
            return
        if first_round:
            self.application.discard_rounds(first_round)  # first, so that a crash repeats it
            self.state.discard_rounds(first_round)
        self.state.server_list = server_list
        self.save_state()
        if first_round:
            raise RoundsReplacedError
