"""An outbound-only peer replaces the connections that a change of address has broken."""

import asyncio
import socket
import sys

import pytest
from msgspec.structs import replace

from tallynet.runtime import path_monitor, transport
from tallynet.runtime.hosts import is_local_address
from tests.operations.instrumentation import drop_inbound_packets
from tests.runtime.support import (
    create_network,
    exchange_frame,
    list_log_reasons,
    run_async,
    start_endpoint,
    wait_until,
)

PHONE = 2
FOREIGN_ADDRESS = "203.0.113.1"  # reserved for documentation; only `bind` is called with it
needs_linux = pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO and filters")


async def start_phone_and_servers():
    """No timeout ends a connection of the phone, so only the monitor can."""
    network = create_network(3, outbound_only=[PHONE])
    servers = [await start_endpoint(network, index) for index in range(PHONE)]
    phone = await start_endpoint(
        network, PHONE, path_check_seconds=0.02, unacknowledged_timeout_seconds=1_000
    )
    for server in servers:
        await exchange_frame(phone, server)
    return phone, servers


def break_connections(endpoint):
    for connection in endpoint.transport._list_connections():
        drop_inbound_packets(connection._stream.get_extra_info("socket"))


async def assert_reconnected(phone, servers):
    await wait_until(lambda: sorted(phone.reconnections) == [0, 1])
    for server in servers:
        await wait_until(lambda server=server: server.transport.counters.handshakes == 2)
        await exchange_frame(server, phone)
        assert server.transport.count_connections() == 1
    assert not phone.failures


def test_local_addresses_are_recognized():
    assert is_local_address("127.0.0.1")
    assert not is_local_address(FOREIGN_ADDRESS)


@run_async
async def test_outbound_only_peer_dials_after_its_host_address_is_gone():
    network = create_network(2, outbound_only=[1])
    member = replace(network.genesis.members[1], host=FOREIGN_ADDRESS)
    server, phone = await start_endpoint(network, 0), await start_endpoint(network, 1, member)
    await exchange_frame(phone, server)


@run_async
async def test_idle_connections_are_replaced_when_the_local_address_is_gone(monkeypatch, caplog):
    phone, servers = await start_phone_and_servers()
    results = iter([False])
    monkeypatch.setattr(path_monitor, "is_local_address", lambda _: next(results, True))

    await assert_reconnected(phone, servers)
    assert list_log_reasons(caplog, "connections_replaced") == [
        "the local address 127.0.0.1 is gone"
    ]


@run_async
async def test_heartbeats_do_not_keep_the_monitor_running(monkeypatch):
    monkeypatch.setattr(path_monitor, "ACTIVE_SECONDS", 0.1)
    phone, servers = await start_phone_and_servers()
    await wait_until(lambda: not phone.transport._monitor._is_active.is_set())
    results = iter([False])
    monkeypatch.setattr(path_monitor, "is_local_address", lambda _: next(results, True))
    phone.transport.send_frame(0, b"x", is_heartbeat=True)
    await asyncio.sleep(0.1)
    assert not phone.reconnections

    monkeypatch.setattr(path_monitor, "ACTIVE_SECONDS", 1_000)
    phone.transport.send_frame(0, b"x")
    await assert_reconnected(phone, servers)


@needs_linux
@run_async
async def test_one_stalled_connection_replaces_the_silent_ones_too(monkeypatch):
    monkeypatch.setattr(path_monitor, "RECENT_ACKNOWLEDGEMENT_SECONDS", 0)
    phone, servers = await start_phone_and_servers()
    break_connections(phone)
    phone.transport.send_frame(0, b"x")

    await assert_reconnected(phone, servers)


@needs_linux
@run_async
async def test_stalled_connection_stays_while_a_new_one_fails_too():
    phone, _ = await start_phone_and_servers()
    probed_peers = []
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        phone.members[0] = replace(phone.members[0], port=closed_port.getsockname()[1])
        monitor = path_monitor.PathMonitor(
            phone.transport._list_connections,
            lambda peer: probed_peers.append(peer) or phone.transport._can_connect(peer),
            lambda *_: pytest.fail("a connection was replaced"),
        )
        task = asyncio.create_task(monitor.check_periodically(0.02))
        break_connections(phone)
        phone.transport.send_frame(0, b"x")
        await wait_until(lambda: len(probed_peers) >= 3 or task.done())
        assert task.cancel()

    assert set(probed_peers) == {0}
    assert phone.transport.counters.handshakes == 2
    assert not phone.failures + phone.reconnections


@needs_linux
@run_async
async def test_peer_without_a_monitor_redials_when_it_sends_on_a_stalled_connection(monkeypatch):
    monkeypatch.setattr(transport, "STALLED_TIMEOUT_COUNT", 0)
    network = create_network(2)
    receiver = await start_endpoint(network, 0)
    sender = await start_endpoint(
        network, 1, path_check_seconds=0.02, unacknowledged_timeout_seconds=1_000
    )
    await exchange_frame(sender, receiver)
    (connection,) = sender.transport._list_connections()
    break_connections(receiver)
    sender.transport.send_frame(0, b"x")
    await wait_until(lambda: connection.read_tcp_state().timeout_count > 0)

    await exchange_frame(sender, receiver)
    assert sender.reconnections == [0]
    assert not sender.failures


@needs_linux
@run_async
async def test_connection_is_stalled_only_while_tcp_retransmits():
    network = create_network(3)
    receiver = await start_endpoint(network, 0)
    sender = await start_endpoint(network, 1, unacknowledged_timeout_seconds=1_000)
    await exchange_frame(sender, receiver)
    break_connections(receiver)
    assert not sender.transport.is_stalled(0) and not sender.transport.is_stalled(2)

    sender.transport.send_frame(0, b"x")
    await wait_until(lambda: sender.transport.is_stalled(0))


@needs_linux
@run_async
async def test_server_closes_the_idle_connection_of_a_phone_that_has_vanished():
    network = create_network(3, outbound_only=[1, 2])
    server = await start_endpoint(
        network, 0, keepalive_idle_seconds=1, unacknowledged_timeout_seconds=1
    )
    running, vanished = [await start_endpoint(network, index) for index in (1, 2)]
    for phone in (running, vanished):
        await exchange_frame(phone, server)
    vanished.transport._monitor_task.cancel()
    await asyncio.sleep(0.5)  # all data is acknowledged
    break_connections(vanished)

    await wait_until(lambda: server.transport.count_connections() == 1)
    await exchange_frame(server, running)
    assert server.transport.counters.handshakes == 2
