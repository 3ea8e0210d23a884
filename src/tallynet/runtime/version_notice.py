"""The last act of a peer whose release is too old: a handshake that tells the servers so.

They would otherwise see only that it is unreachable.
"""

import asyncio
import contextlib
import random

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.registry import build_registry
from tallynet.runtime.dialer import CONNECT_ERRORS, Dialer
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.framing import encode_record
from tallynet.runtime.handshake import Authenticator, WireError
from tallynet.runtime.hosts import find_own_addresses

MAX_SERVER_COUNT = 16  # a poll collects what they know
TIMEOUT_SECONDS = 2.0


async def notify_servers(directory: PeerDirectory) -> None:
    """It needs no database, which this release may be unable to read."""
    member, registry = directory.config.member, build_registry(directory.genesis)
    keyring = Keyring.from_genesis(directory.genesis)
    authenticator = Authenticator(
        directory.genesis,
        member,
        directory.private_key,
        lambda: registry,
        Removal,
        lambda: keyring,
        directory.config.key_orders,
    )
    known = (*directory.contacts, *map(registry.members.__getitem__, registry.servers))
    servers = [server for server in known if server.index != member.index]
    with contextlib.suppress(OperatorError, TimeoutError):
        dialer = Dialer(find_own_addresses(member, servers), is_source_required=False)
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
            for server in random.sample(servers, min(len(servers), MAX_SERVER_COUNT)):
                tasks.create_task(_notify_server(authenticator, dialer, server))


async def _notify_server(authenticator: Authenticator, dialer: Dialer, server: Member) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(WireError, *CONNECT_ERRORS):
        request = authenticator.start_handshake(server, b"").request
        addresses = await dialer.resolver.resolve_host(server.host)
        with await dialer.connect_socket(addresses, server.port) as link:
            await loop.sock_sendall(link, authenticator.preamble + encode_record(request))
            await loop.sock_recv(link, 1)  # the server has handled the request
