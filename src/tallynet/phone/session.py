"""What the steps of one visit share: the state, the key, and requests to the gateways."""

import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from tallynet.phone.failover import Failover
from tallynet.phone.interface import Application
from tallynet.phone.platform import (
    SOCKET_TIMEOUT_SECONDS,
    HttpRequest,
    IncompleteAnswerError,
    Platform,
    ServerError,
)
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


def _list_urls(server_list: ServerList) -> list[str]:
    return [server.url for server in server_list.servers]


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
    is_running: bool = False  # whether the phone keeps a presence

    def save_state(self) -> None:
        self.platform.write_state(self.state)

    def sign_statement(self, statement: Statement | bytes) -> Signed:
        return Signed.sign_statement(statement, self.state.voter, self.key)

    def find_ready_file(self) -> bytes | None:
        """Return the digest of the announced task's file, if the application has that task."""
        file = self.state.announced_task
        return file.file_digest if file and self.has_task(file) else None

    def list_urls(self) -> list[str]:
        return _list_urls(self._get_address_list())

    async def try_servers(self, use_server: Callable[[str], Awaitable[_Result]]) -> _Result | None:
        """Return the first result of `use_server`, which takes a URL, or None at the deadline."""
        while url := await self.failover.select_server(self.list_urls()):
            try:
                return await use_server(url)
            except RoundsReplacedError:
                continue
            except SERVER_ERRORS as error:
                self.failover.record_failure(url, log_failure(url, error), self.list_urls())
            if not self.failover.get_retry_delay(url):  # otherwise that address works
                await self._fetch_lists_from_fallback()
        return None

    async def send_request(
        self,
        url: str,
        route: str,
        body: Body | None = None,
        query: dict[str, int | str] | None = None,
        socket_timeout_seconds: float = SOCKET_TIMEOUT_SECONDS,
        address_list: ServerList | None = None,
    ) -> tuple[int, Body]:
        """GET, or PUT `body`. Store the server lists of the answer, and return it.

        `address_list` supplies the TLS authority, if that is not the newest one.
        """
        address_list = address_list or self._get_address_list()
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
                address_list.tls_root,
                timeout_seconds,
                socket_timeout_seconds,
                self.failover.connect_timeout_seconds,
                self._authorize_read(newest_list) if body is None else "",
            )
            status, answer = await self._fetch_answer(request)
            if state.generation != generation:  # by a concurrent request
                raise RoundsReplacedError
            named_list = newest_list
            newest_list, first_round = follow_lists(named_list, answer.server_lists)
            received_lists += answer.server_lists
            is_continued = len(answer.server_lists) >= MAX_LIST_COUNT or answer.repeat is not None
            if newest_list is named_list or not is_continued:
                break
            if first_round and body is not None and body.evidence is not None:
                raise ServerError("not_sent", "a server list may replace the evidence's round")
        self._store_lists(received_lists, url, address_list)
        if answer.repeat is not None:
            raise VerificationError("the answer asks for a repetition, and has no later list")
        return status, answer

    def verify_answer(
        self, answer: Body, *statement_types: type[_ServerStatement]
    ) -> tuple[Signed, _ServerStatement]:
        signed = require_section(answer.signed, "signed")
        return signed, verify_certificate(signed, self.state.server_list, *statement_types)

    async def _fetch_answer(self, request: HttpRequest) -> tuple[int, Body]:
        """Only the payload of a GET may be incomplete: it is the last section, and is resumable."""
        try:
            status, data = await self.platform.send_request(request)
        except IncompleteAnswerError as error:
            if request.body is None:
                with contextlib.suppress(FormatError):
                    if (answer := decode_body(error.content, is_interrupted=True)).payload:
                        return error.status, answer
            raise
        except ServerError as error:
            self.failover.record_retry_after(request.url, error)
            raise
        return status, decode_body(data, is_interrupted=request.body is None)

    async def _fetch_lists_from_fallback(self) -> None:
        """The newest addresses may be unusable, so ask one other address for later lists.

        It gets nothing else, since the operator may have withdrawn its TLS authority.
        """
        state, failover, newest = self.state, self.failover, self._get_address_list()
        have_all_failed = failover.failures.keys() >= set(self.list_urls())
        if have_all_failed and not (state.is_registered or state.fallback_list):
            # Its enrollment key may have known only an obsolete list.
            fetched = await self.platform.fetch_server_list(failover.remaining_seconds)
            if fetched and fetched.is_later_than(newest.sequence, newest.issue_time):
                state.fallback_list = fetched
        endpoints = [
            (url, item)
            for item in filter(None, (state.fallback_list, state.server_list))
            for url in _list_urls(item)
            if item.tls_root != newest.tls_root or url not in _list_urls(newest)
        ]
        if endpoints:
            url, address_list = endpoints[failover.select_fallback_index(len(endpoints))]
            query: dict[str, int | str] = {"after": state.last_final_round, "decided": 1}
            try:
                await self.send_request(url, "state", None, query, address_list=address_list)
            except RoundsReplacedError:
                pass
            except SERVER_ERRORS as error:
                log_failure(url, error)
                self.platform.leave_server(url)

    def _authorize_read(self, server_list: ServerList) -> str:
        access = Access(server_list.network_id, server_list.sequence, self.state.voter, self.ticket)
        return encode_authorization(self.sign_statement(access))

    def _get_address_list(self) -> ServerList:
        """A later shipped list supplies only addresses: adopting it could skip a recovery."""
        held = self.state.server_list
        is_later = self.shipped_list.is_later_than(held.sequence, held.issue_time)
        return self.shipped_list if is_later else held

    def _store_lists(self, received_lists: list[Signed], url: str, used_list: ServerList) -> None:
        """One write stores them all, since a list in between may have no URL that still works.

        `url` has answered under the TLS authority of `used_list`.
        """
        state = self.state
        stored_lists = state.server_list, state.fallback_list
        server_list, first_round = follow_lists(state.server_list, received_lists)
        if first_round and self._may_keep_lost_rounds(received_lists, first_round):
            first_round = 1
        if first_round:
            self.application.discard_rounds(first_round)  # first, so that a crash repeats it
            state.discard_rounds(first_round)
        state.server_list = server_list
        if url in self.list_urls() and used_list.tls_root == self._get_address_list().tls_root:
            state.fallback_list = None
        elif url in _list_urls(used_list):
            state.fallback_list = used_list
        if (state.server_list, state.fallback_list) != stored_lists:
            self.save_state()
        if first_round:
            raise RoundsReplacedError

    def _may_keep_lost_rounds(self, received_lists: list[Signed], first_round: int) -> bool:
        """Return whether a restore has lost the held list, and no hash would remain to compare.

        Without a lineage, that list does not name the rounds that its predecessors have replaced.
        """
        state, held = self.state, self.state.server_list
        has_hash = min([state.last_final_round, *state.hash_prefixes]) < first_round
        if held.lineage or held.sequence <= 2 or has_hash:
            return False
        first = ServerList.decode_record(received_lists[0].statement)
        return first.sequence <= held.sequence and replace(first, lineage=None) != held
