"""Networks on loopback for the tests of the runtime."""

import asyncio
import contextlib
import functools
import os
from collections.abc import Callable
from dataclasses import dataclass, field

import uvloop

from tallynet.protocol.genesis import Genesis, Member, Removal, Settings
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.handshake import SUPPORTED_VERSIONS, Authenticator
from tallynet.runtime.keys import KeyPair, generate_operator_key, generate_peer_key
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.tasks import start_background_task
from tallynet.runtime.transfer_monitor import SlowTransfer
from tallynet.runtime.transport import Transport
from tests.cluster.support import reserve_ports

HANG_TIMEOUT_SECONDS = 120
# A stall of the test process must not fail a connection, unless the test sets that timeout.
HANG_TIMEOUTS = {
    f"{phase}_timeout_seconds": 2 * HANG_TIMEOUT_SECONDS
    for phase in ("connect", "handshake", "unacknowledged")
}
PORT_RESERVATIONS = contextlib.ExitStack()  # tests/conftest.py closes it after each test


def run_async(test):
    """Run a coroutine test on uvloop. An exception in a callback fails the test."""

    @functools.wraps(test)
    def run_test(*args, **kwargs):
        errors = []

        async def run_with_timeout():
            asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
            await asyncio.wait_for(test(*args, **kwargs), HANG_TIMEOUT_SECONDS)

        try:
            uvloop.run(run_with_timeout())
        finally:
            assert not errors, errors

    return run_test


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():  # noqa: ASYNC110
        await asyncio.sleep(0.002)


def reserve_test_ports(count: int) -> range:
    """Return ports that no other test and no outbound connection takes until this test ends."""
    return PORT_RESERVATIONS.enter_context(reserve_ports())[:count]


@dataclass
class Network:
    genesis: Genesis
    operator_key: KeyPair
    private_keys: list[bytes]

    def sign_removal(self, index: int) -> Removal:
        digest = self.genesis.compute_digest()
        return sign_change(Removal(index), self.operator_key.private_key, digest)


def create_network(peer_count: int, outbound_only=(), host="127.0.0.1", **settings) -> Network:
    keys = [generate_peer_key() for _ in range(peer_count)]
    ports = reserve_test_ports(peer_count)
    members = tuple(
        Member(index, key.public_key, host, port, accepts_inbound=index not in outbound_only)
        for index, (key, port) in enumerate(zip(keys, ports, strict=True))
    )
    operator_key = generate_operator_key()
    genesis = Genesis(Settings(**settings), operator_key.public_key, members)
    return Network(genesis, operator_key, [key.private_key for key in keys])


@dataclass
class Endpoint:
    """A transport, its view of the registry, and the events that it has reported."""

    members: dict[int, Member]
    removed: frozenset[int] = frozenset()
    frames: list[tuple[int, bytes]] = field(default_factory=list)
    failures: list[int] = field(default_factory=list)
    refusals: list[int] = field(default_factory=list)  # those of `failures` that were refused
    reconnections: list[int] = field(default_factory=list)
    activities: list[int] = field(default_factory=list)
    delays: list[SlowTransfer] = field(default_factory=list)
    transport: Transport = field(init=False)

    @property
    def table(self) -> dict[int, Member]:
        return self.members

    def find_member(self, index: int) -> Member | None:
        return self.members.get(index)


async def start_endpoint(
    network: Network,
    index: int,
    member=None,
    private_key=None,
    versions=SUPPORTED_VERSIONS,
    **limits,
) -> Endpoint:
    endpoint = Endpoint({member.index: member for member in network.genesis.members})
    authenticator = Authenticator(
        network.genesis,
        member or network.genesis.members[index],
        private_key or network.private_keys[index],
        lambda: endpoint,
        network.sign_removal,
        lambda: Keyring.from_genesis(network.genesis),
        versions=versions,
    )

    def record_failure(peer, is_refused):
        endpoint.failures.append(peer)
        endpoint.refusals += [peer] * is_refused

    endpoint.transport = Transport(
        authenticator,
        lambda peer, frame: endpoint.frames.append((peer, frame)),
        record_failure,
        endpoint.reconnections.append,
        endpoint.activities.append,
        endpoint.delays.append,
        TransportLimits(**HANG_TIMEOUTS | limits),
    )
    await endpoint.transport.start()
    return endpoint


async def start_pair(network=None, **limits):
    network = network or create_network(2)
    return [await start_endpoint(network, index, **limits) for index in range(2)]


async def exchange_frame(sender, receiver):
    frame = os.urandom(16)
    sender.transport.send_frame(receiver.transport.authenticator.member.index, frame)
    expected = (sender.transport.authenticator.member.index, frame)
    await wait_until(lambda: expected in receiver.frames)


class Proxy:
    """Forwards connections to one peer. It records, delays or discards their bytes."""

    def __init__(self, target: Member, get_delay: Callable[[], float] = lambda: 0) -> None:
        self.uploads: list[bytes] = []
        self.is_discarding = False
        self.writers: list[tuple[asyncio.StreamWriter, asyncio.StreamWriter]] = []
        self._target = target
        self._tasks: list[asyncio.Task] = []
        self._get_delay = get_delay

    async def start(self) -> Member:
        """Return the target's registry entry with the address of the proxy."""
        server = await asyncio.start_server(self._accept_connection, "127.0.0.1", 0)
        port = server.sockets[0].getsockname()[1]
        return Member(self._target.index, self._target.public_key, "127.0.0.1", port)

    def _accept_connection(self, reader, writer) -> None:
        """A task that `start_server` creates reports an error if the test's end cancels it."""
        self._tasks.append(start_background_task(self._forward_connection(reader, writer)))

    async def _forward_connection(self, reader, writer) -> None:
        with contextlib.suppress(asyncio.CancelledError, OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(
                self._target.host, self._target.port
            )
            self.writers.append((writer, target_writer))
            with contextlib.closing(target_writer):
                await asyncio.gather(
                    self._copy_stream(reader, target_writer, self.uploads),
                    self._copy_stream(target_reader, writer, []),
                )

    async def _copy_stream(self, reader, writer, record: list[bytes]) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(2**16):
                record.append(data)
                await asyncio.sleep(self._get_delay())
                if not (self.is_discarding or writer.is_closing()):
                    writer.write(data)
        await asyncio.sleep(self._get_delay())
        if not (self.is_discarding or writer.is_closing()):
            writer.write_eof()


def list_log_reasons(caplog, event: str) -> list[str]:
    return [record.fields["reason"] for record in caplog.records if record.msg == event]
