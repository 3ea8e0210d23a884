"""Delivery, ordering, reconnection and eviction between transports on loopback."""

import asyncio
import os
import random
import socket
import sys

import pytest
from msgspec.structs import replace

from tallynet.errors import OperatorError
from tallynet.protocol.messages.frames import LARGE_FRAME_BYTES
from tallynet.runtime.connection import Connection
from tallynet.runtime.dialer import Dialer
from tallynet.runtime.framing import MAX_CHUNK_BYTES, MAX_FRAME_BYTES
from tests.runtime.support import (
    Proxy,
    create_network,
    exchange_frame,
    run_async,
    start_endpoint,
    start_pair,
    wait_until,
)


@run_async
async def test_frames_of_all_sizes_arrive_in_order():
    first, second = await start_pair()
    sizes = [1, MAX_CHUNK_BYTES - 1, MAX_CHUNK_BYTES, MAX_CHUNK_BYTES + 1, 2 * MAX_CHUNK_BYTES]
    frames = [os.urandom(size) for size in (*sizes, 32 * 2**20, 1)]
    for frame in frames:
        first.transport.send_frame(1, frame)
    await wait_until(lambda: len(second.frames) == len(frames))
    assert second.frames == [(0, frame) for frame in frames]
    assert not first.failures


@run_async
async def test_each_record_of_a_long_frame_is_reported_as_activity():
    first, second = await start_pair()
    first.transport.send_frame(1, bytes(3 * MAX_CHUNK_BYTES + 1))
    await exchange_frame(first, second)
    assert second.activities == [0, 0, 0]


@run_async
async def test_frame_overhead_is_18_bytes():
    first, second = await start_pair()
    await exchange_frame(first, second)
    sent_bytes = first.transport.counters.sent_bytes
    first.transport.send_frame(1, bytes(500))
    assert first.transport.counters.sent_bytes - sent_bytes == 518


@run_async
async def test_host_names_are_resolved():
    await exchange_frame(*await start_pair(create_network(2, host="localhost")))


@pytest.mark.skipif(sys.platform != "linux", reason="needs the loopback address 127.0.0.2")
@run_async
async def test_source_address_is_own_host():
    network = create_network(2, host="127.0.0.2")
    first = await start_endpoint(network, 0)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        first.members[1] = replace(first.members[1], host="127.0.0.1", port=server.getsockname()[1])
        first.transport.connect_peer(1)
        accepted, address = await asyncio.get_running_loop().sock_accept(server)
        accepted.close()
    assert address[0] == "127.0.0.2"


@run_async
async def test_warm_up_dials_wait_for_each_other_but_a_frame_does_not():
    network = create_network(5)
    hub = await start_endpoint(network, 0, warm_up_dial_count=1)
    others = [await start_endpoint(network, index) for index in (2, 3, 4)]
    with socket.create_server(("127.0.0.1", network.genesis.members[1].port)):  # never answers
        for peer in range(1, 5):
            hub.transport.connect_peer(peer)
        await exchange_frame(hub, others[2])
        assert hub.transport.count_connections() == 1
    await wait_until(lambda: hub.transport.count_connections() == 3)


@run_async
async def test_simultaneous_dials_leave_one_connection():
    first, second = await start_pair()
    await asyncio.gather(exchange_frame(first, second), exchange_frame(second, first))
    assert first.transport.count_connections() == second.transport.count_connections() == 1
    assert not first.failures + second.failures


@pytest.mark.parametrize("link_count", [400, 1])
@pytest.mark.parametrize("seed", range(4))
@run_async
async def test_reordered_dials_and_evictions_lose_and_reorder_nothing(seed, link_count):
    generator, peers = random.Random(seed), range(6)
    network = create_network(len(peers))
    endpoints = [
        await start_endpoint(network, index, link_count=link_count, minimum_idle_seconds=0.005)
        for index in peers
    ]
    for member in network.genesis.members:
        proxy = Proxy(member, lambda: generator.choice([0, 0, 0.002, 0.02]))
        proxied_member = await proxy.start()
        for endpoint in endpoints:
            endpoint.members[member.index] = proxied_member
    frames = [bytes([number]) for number in range(30)]
    for frame in frames:
        for sender, endpoint in enumerate(endpoints):
            for receiver in set(peers) - {sender}:
                endpoint.transport.send_frame(receiver, frame)
        await asyncio.sleep(generator.uniform(0, 0.05))
    frame_count = len(frames) * (len(peers) - 1)
    await wait_until(
        lambda: (
            all(len(endpoint.frames) >= frame_count for endpoint in endpoints)
            or any(endpoint.failures for endpoint in endpoints)
        )
    )
    for receiver, endpoint in enumerate(endpoints):
        assert not endpoint.failures
        for sender in set(peers) - {receiver}:
            assert [frame for peer, frame in endpoint.frames if peer == sender] == frames


@pytest.mark.parametrize(
    "limits",
    [
        {"link_count": 2, "minimum_idle_seconds": 0.01},
        {"link_count": 1, "peak_link_count": 2, "minimum_idle_seconds": 3_600},
    ],
)
@run_async
async def test_longest_idle_connections_are_closed_without_failure(limits):
    network = create_network(5, outbound_only=[1])
    hub = await start_endpoint(network, 0, **limits)
    others = [await start_endpoint(network, index) for index in range(1, 5)]
    for other in others:
        await exchange_frame(other, hub)
    await wait_until(
        lambda: [other.transport.count_connections() for other in others] == [1, 0, 0, 1]
    )
    await exchange_frame(hub, others[1])
    assert not any(endpoint.failures for endpoint in (hub, *others))


@run_async
async def test_outbound_only_peers_above_the_limit_do_not_displace_every_other_peer():
    network = create_network(7, outbound_only=[3, 4, 5, 6])
    hub = await start_endpoint(network, 0, peak_link_count=3)
    others = [await start_endpoint(network, index) for index in range(1, 7)]
    for other in others:
        await exchange_frame(other, hub)
    await wait_until(lambda: others[0].transport.count_connections() == 0)
    await exchange_frame(hub, others[1])
    assert others[1].transport.counters.handshakes == 1


@run_async
async def test_outbound_only_peer_closes_its_own_idle_connections():
    network = create_network(4, outbound_only=[3])
    phone = await start_endpoint(network, 3, outbound_only_link_count=1, minimum_idle_seconds=0.01)
    servers = [await start_endpoint(network, index) for index in range(3)]
    for server in servers:
        await exchange_frame(phone, server)
    await wait_until(lambda: [s.transport.count_connections() for s in servers] == [0, 0, 1])
    assert not any(endpoint.failures for endpoint in (phone, *servers))


@pytest.mark.parametrize("host", ["127.0.0.1", "a" * 300])
@run_async
async def test_failed_dial_is_reported(host):
    first = await start_endpoint(create_network(2), 0)
    first.members[1] = replace(first.members[1], host=host)
    first.transport.send_frame(1, b"x")
    await wait_until(lambda: first.failures == [1])
    assert first.refusals == ([1] if host == "127.0.0.1" else [])


@run_async
async def test_unanswered_handshake_is_reported():
    network = create_network(2)
    first = await start_endpoint(network, 0, handshake_timeout_seconds=0.05)
    with socket.create_server(("127.0.0.1", network.genesis.members[1].port)):
        first.transport.send_frame(1, b"x")
        await wait_until(lambda: first.failures == [1])


@run_async
async def test_closed_connection_is_reported_and_dialled_again():
    network = create_network(2)
    first, second = await start_pair(network)
    await exchange_frame(first, second)
    second.transport.close()
    await wait_until(lambda: first.failures == [1])
    await exchange_frame(first, await start_endpoint(network, 1))


@run_async
async def test_outbound_only_peer_is_reachable_only_over_its_own_connection():
    first, second = await start_pair(create_network(2, outbound_only=[1]))
    first.transport.connect_peer(1)
    assert not first.failures
    first.transport.send_frame(1, b"x")
    assert first.failures == [1]
    await exchange_frame(second, first)
    await exchange_frame(first, second)


@pytest.mark.parametrize("is_restart", [True, False])
@run_async
async def test_reconnecting_peer_replaces_its_dead_connection(is_restart):
    network = create_network(2, outbound_only=[1])
    first, second = await start_pair(network)
    proxy = Proxy(first.members[0])
    second.members[0] = await proxy.start()
    await exchange_frame(second, first)
    proxy.is_discarding = True
    if is_restart:
        second.transport.close()
        second = await start_endpoint(network, 1)
    else:
        proxy.writers[0][0].close()
        await wait_until(lambda: second.failures)
        second.members[0] = first.members[0]
    await exchange_frame(second, first)
    await exchange_frame(first, second)
    assert first.transport.count_connections() == 1
    assert (first.failures, first.reconnections) == ([], [1])


@run_async
async def test_suspended_transport_refuses_traffic_until_it_resumes():
    first, second = await start_pair()
    await exchange_frame(first, second)
    second.transport.suspend_traffic()
    await wait_until(lambda: first.failures == [1])
    first.transport.send_frame(1, b"x")
    await wait_until(lambda: first.failures == [1, 1])
    second.transport.resume_traffic()
    await exchange_frame(first, second)
    assert len(second.frames) == 2


@run_async
async def test_send_queue_and_frame_size_are_bounded():
    first, second = await start_pair()
    first.transport.send_frame(1, bytes(MAX_FRAME_BYTES + 1))
    assert first.failures == [1]
    await exchange_frame(first, second)
    for _ in range(5):
        first.transport.send_frame(1, os.urandom(24 * 2**20))
    assert first.failures == [1, 1]


@run_async
async def test_sum_of_send_queues_is_bounded_at_the_cost_of_the_longest():
    network = create_network(4)
    sender = await start_endpoint(network, 0, total_queued_bytes=100_000)
    receivers = {index: await start_endpoint(network, index) for index in (1, 2, 3)}
    for peer, size in {1: 30_000, 2: 60_000, 3: 20_000}.items():
        sender.transport.send_frame(peer, bytes(size))
    assert sender.failures == [2]
    await wait_until(lambda: receivers[1].frames and receivers[3].frames)

    for frame_count in range(1, 5):  # bytes that were sent do not count
        sender.transport.send_frame(2, os.urandom(60_000))
        await wait_until(lambda count=frame_count: len(receivers[2].frames) == count)
    assert sender.failures == [2]


@run_async
async def test_port_in_use_is_named():
    network = create_network(1)
    port = network.genesis.members[0].port
    with (
        socket.create_server(("127.0.0.1", port)),
        pytest.raises(OperatorError, match=f"127.0.0.1:{port}.*in use"),
    ):
        await start_endpoint(network, 0)


@run_async
async def test_large_frame_is_dropped_only_while_its_copy_is_in_transit():
    first, second = await start_pair()
    await exchange_frame(first, second)
    second.frames.clear()
    blocker, large, small = bytes(32 * 2**20), os.urandom(2 * LARGE_FRAME_BYTES), b"small"
    for frame in (blocker, large, small, large, small):
        first.transport.send_frame(1, frame)
    await wait_until(lambda: second.frames.count((0, small)) == 2)
    assert second.frames[1:] == [(0, large), (0, small), (0, small)]

    await exchange_frame(second, first)  # carries the TCP acknowledgement
    first.transport.send_frame(1, large)
    await wait_until(lambda: second.frames.count((0, large)) == 2)


@run_async
async def test_delivered_frames_are_forgotten():
    first, second = await start_pair()
    for _ in range(10):
        first.transport.send_frame(1, os.urandom(2 * LARGE_FRAME_BYTES))
        await exchange_frame(first, second)
        await exchange_frame(second, first)  # carries the TCP acknowledgement
    (connection,) = first.transport._list_connections()
    assert len(connection._in_transit._end_offsets) == 1


@run_async
async def test_dial_that_is_aborted_as_it_connects_releases_its_descriptor_once(monkeypatch):
    """If the socket object kept the closed descriptor, it would later close another connection."""
    network, sockets = create_network(2), []
    first, _ = await start_pair(network)
    connection = Connection(first.transport)

    dialer = Dialer([], is_source_required=False)

    async def connect_and_abort(addresses, port):
        sockets.append(await Dialer.connect_socket(dialer, addresses, port))
        asyncio.get_running_loop().call_soon(connection.abort)
        return sockets[0]

    monkeypatch.setattr(dialer, "connect_socket", connect_and_abort)
    connection.dial_peer(network.genesis.members[1], b"", dialer)
    await wait_until(lambda: connection.is_connected)
    for _ in range(3):  # the loop closes the stream in its next iteration
        await asyncio.sleep(0)
    assert sockets[0].fileno() == -1


@run_async
async def test_half_open_dial_does_not_block_the_dial_of_the_remote_peer():
    network = create_network(2)
    first = await start_endpoint(network, 0, handshake_timeout_seconds=3_600)
    second = await start_endpoint(network, 1, handshake_timeout_seconds=8)
    with socket.create_server(("127.0.0.1", 0)) as server:  # never answers
        first.members[1] = replace(first.members[1], port=server.getsockname()[1])
        first.transport.connect_peer(1)
        await wait_until(lambda: first.transport._links[1].dial.is_connected)
        second.transport.send_frame(0, b"vote")
        await wait_until(lambda: first.frames or second.failures)
    assert first.frames == [(1, b"vote")]


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_REPAIR")
@run_async
async def test_dial_fails_if_the_remote_host_has_silently_dropped_its_connection():
    tcp_repair = 19  # a socket in this mode closes without sending a packet
    first = await start_endpoint(create_network(2), 0, handshake_timeout_seconds=3_600)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        first.members[1] = replace(first.members[1], port=server.getsockname()[1])
        first.transport.send_frame(1, b"vote")
        accepted, _ = await asyncio.get_running_loop().sock_accept(server)
        with accepted:
            dial = first.transport._links[1].dial
            await wait_until(
                lambda: dial.is_connected and dial.read_transfer_state().delivered_bytes
            )
            try:
                accepted.setsockopt(socket.IPPROTO_TCP, tcp_repair, 1)
            except OSError:
                pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
        await wait_until(lambda: first.failures)
    assert not first.frames and 1 not in first.transport._links
