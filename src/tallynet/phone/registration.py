"""The one request over Noise of a phone that has no ticket, as after an upgrade from 0.2.0.

It is a handshake: its request has the phone's signing key, and its refusal the operator's orders
with the server lists. The server has a decision record that key.
"""

import math
import random
import socket
import time

from tallynet.phone.interface import RefusedError
from tallynet.phone.platform import CONNECT_TIMEOUT_SECONDS, ServerError
from tallynet.phone.transport import select_source_address
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.registry import build_registry
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.framing import LENGTH_BYTES, encode_record
from tallynet.runtime.handshake import (
    PREAMBLE_BYTES,
    Authenticator,
    ExcludedError,
    Exclusion,
    WireError,
)
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import ServerList

REPEAT_INTERVAL_SECONDS = 20.0  # a server that restarts forgets the key before it is recorded
NO_LIST_REASON = (
    "the network has no gateways; its operator must run `tallynet gateway init` and "
    "`tallynet gateway publish`"
)
_EXCLUSION_CODES: dict[Exclusion, str] = {
    "removed": "revoked",
    "void_certificate": "invalid_ticket",
    "duplicate_index": "other_key",
    "duplicate_key": "other_key",
}


class KeyRegistration:
    def __init__(self, directory: PeerDirectory, signing_key: bytes) -> None:
        self.directory = directory
        self._signing_key = signing_key
        self._keyring = Keyring.from_genesis(directory.genesis)
        self._send_time = -math.inf

    @property
    def is_due(self) -> bool:
        """Whether a phone that is not registered yet should call `send_key` again."""
        return time.monotonic() >= self._send_time + REPEAT_INTERVAL_SECONDS

    def send_key(self, timeout_seconds: float) -> tuple[ServerList, ServerList]:
        """Return the first and the newest server list, or raise `ServerError` or `RefusedError`."""
        directory, deadline = self.directory, time.monotonic() + timeout_seconds
        registry = build_registry(directory.genesis)
        authenticator = Authenticator(
            directory.genesis,
            directory.config.member,
            directory.private_key,
            lambda: registry,
            Removal,
            lambda: self._keyring,
            directory.config.key_orders,
        )
        servers = [*directory.contacts, *map(registry.members.__getitem__, registry.servers)]
        reason = "the deadline has passed"
        for server in random.SystemRandom().sample(servers, len(servers)):
            if (seconds := min(CONNECT_TIMEOUT_SECONDS, deadline - time.monotonic())) <= 0:
                break
            try:
                lists = self._ask_server(authenticator, server, seconds)
            except ExcludedError as error:
                raise RefusedError(_EXCLUSION_CODES[error.exclusion], str(error)) from error
            except (OSError, WireError) as error:
                reason = reason if reason == NO_LIST_REASON else f"peer {server.index}: {error}"
                continue
            if lists:
                self._send_time = time.monotonic()
                return lists[0], lists[-1]
            reason = NO_LIST_REASON
        raise ServerError("no_server_list", reason)

    def _ask_server(
        self, authenticator: Authenticator, server: Member, timeout_seconds: float
    ) -> list[ServerList]:
        initiator = authenticator.start_handshake(server, b"", self._signing_key)
        source = select_source_address(authenticator.member.host, server.host)
        with (
            socket.create_connection((server.host, server.port), timeout_seconds, source) as link,
            link.makefile("rb") as reader,
        ):
            link.sendall(authenticator.preamble + encode_record(initiator.request))
            if len(preamble := reader.read(PREAMBLE_BYTES)) < PREAMBLE_BYTES:
                raise WireError("it has closed the connection")
            authenticator.check_preamble(preamble)
            message = reader.read(int.from_bytes(reader.read(LENGTH_BYTES)))
        response, _ = authenticator.read_response(initiator, server.index, preamble, message)
        orders = self._keyring.select_orders(response.key_orders)
        signed = (Signed.decode_record(o.server_list) for o in orders if o.action == "publish")
        lists = [item.content for item in self._keyring.server_lists]
        return lists + [ServerList.decode_record(item.statement) for item in signed]
