"""The one request over Noise of a phone that has no ticket, as after an upgrade from 0.2.0.

It is a handshake: its request has the phone's signing key, and its refusal the operator's orders
with the server lists. The server has a decision record that key.
"""

import math
import random
import time

from tallynet.phone.interface import RefusedError
from tallynet.phone.platform import CONNECT_TIMEOUT_SECONDS, ServerError
from tallynet.phone.transport import connect_socket
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.registry import build_registry
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.framing import LENGTH_BYTES, encode_record
from tallynet.runtime.handshake import (
    MAX_CONTACT_COUNT,
    PREAMBLE_BYTES,
    Authenticator,
    ExcludedError,
    Exclusion,
    WireError,
)
from tallynet.runtime.hosts import resolve_host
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
        pending = random.SystemRandom().sample(servers, len(servers))
        known_indices = {server.index for server in servers}
        reason, lists = "the deadline has passed", list[ServerList]()
        while pending and (remaining_seconds := deadline - time.monotonic()) > 0:
            server, seconds = pending.pop(), min(CONNECT_TIMEOUT_SECONDS, remaining_seconds)
            try:
                received_lists, contacts = self._ask_server(authenticator, server, seconds)
            except ExcludedError as error:
                raise RefusedError(_EXCLUSION_CODES[error.exclusion], str(error)) from error
            except (OSError, WireError) as error:
                reason = reason if reason == NO_LIST_REASON else f"peer {server.index}: {error}"
                continue
            reason, lists = NO_LIST_REASON, received_lists or lists
            # It may have been removed, also without its knowledge, so a successor gets the key too.
            successors = [item for item in contacts if item.index not in known_indices]
            known_indices.update(item.index for item in successors)
            pending += random.SystemRandom().sample(successors, len(successors))
            is_removed = contacts and server.index not in (item.index for item in contacts)
            if lists and not successors and (not is_removed or len(contacts) == MAX_CONTACT_COUNT):
                break
        if not lists:
            raise ServerError("no_server_list", reason)
        self._send_time = time.monotonic()
        return lists[0], lists[-1]

    def _ask_server(
        self, authenticator: Authenticator, server: Member, timeout_seconds: float
    ) -> tuple[list[ServerList], tuple[Member, ...]]:
        initiator = authenticator.start_handshake(server, b"", self._signing_key)
        with (
            connect_socket(
                authenticator.member.host, resolve_host(server.host), server.port, timeout_seconds
            ) as link,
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
        lists += [ServerList.decode_record(item.statement) for item in signed]
        return lists, response.contacts
