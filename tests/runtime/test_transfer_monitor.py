"""The transport reports a transfer that is slow, and not one that has stopped."""

import asyncio
import os

import pytest

from tallynet.protocol.messages.frames import LARGE_FRAME_BYTES
from tallynet.runtime import transfer_monitor, transport
from tallynet.runtime.connection import TransferState
from tallynet.runtime.sockets import TcpState
from tests.runtime.support import (
    Proxy,
    create_network,
    exchange_frame,
    run_async,
    start_endpoint,
    wait_until,
)

FRAME_BYTES = 40 * 2**20  # more than the kernel's buffers hold


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(transfer_monitor, "CHECK_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(transfer_monitor, "MIN_DELAY_SECONDS", 0.1)


async def start_slow_receiver(network, sender, index):
    receiver = await start_endpoint(network, index)
    proxy = Proxy(network.genesis.members[index], lambda: 0.02)
    sender.members[index] = await proxy.start()
    await exchange_frame(sender, receiver)
    return receiver, proxy


@run_async
async def test_both_sides_report_a_slow_frame_and_only_the_receiver_as_a_sign_of_life():
    sender = await start_endpoint(network := create_network(2), 0)
    receiver, _ = await start_slow_receiver(network, sender, 1)

    sender.transport.send_frame(1, os.urandom(FRAME_BYTES))
    await wait_until(lambda: sender.delays and receiver.delays)

    assert {(item.peer, item.is_inbound) for item in sender.delays} == {(1, False)}
    assert {(item.peer, item.is_inbound) for item in receiver.delays} == {(0, True)}


@run_async
async def test_stopped_transfer_is_reported_only_beside_a_slow_one():
    sender = await start_endpoint(network := create_network(3), 0)
    _, proxy = await start_slow_receiver(network, sender, 1)
    await start_slow_receiver(network, sender, 2)
    proxy.writers[0][0].transport.pause_reading()
    sender.transport.send_frame(1, frame := os.urandom(FRAME_BYTES))
    report_count = None
    while report_count != len(sender.delays):  # until the kernel's buffers are full
        report_count = len(sender.delays)
        await asyncio.sleep(0.5)
    sender.delays.clear()

    sender.transport.send_frame(2, frame)

    await wait_until(lambda: {item.peer for item in sender.delays} == {1, 2})
    assert not sender.failures


@run_async
async def test_peer_with_many_links_reports_an_overload_by_small_frames(monkeypatch):
    monkeypatch.setattr(transport, "MAX_UNMONITORED_LINK_COUNT", 0)
    monkeypatch.setattr(transfer_monitor, "MIN_LATE_CONNECTION_COUNT", 1)
    monkeypatch.setattr(transfer_monitor, "MAX_TIMELY_FRACTION", 10)
    sender = await start_endpoint(network := create_network(2), 0)
    await start_slow_receiver(network, sender, 1)

    for _ in range(FRAME_BYTES // LARGE_FRAME_BYTES):
        sender.transport.send_frame(1, bytes(LARGE_FRAME_BYTES))

    await wait_until(lambda: 0 in {item.peer for item in sender.delays})


class StubConnection:
    """Has one byte in transit, which is acknowledged after `delay_check_count` checks."""

    peer, is_connected = 1, True

    def __init__(self, delay_check_count, has_loss=False):
        self.has_loss = has_loss
        self.remaining_check_count = delay_check_count

    def read_transfer_state(self):
        self.remaining_check_count -= 1
        return TransferState(written_bytes=1, delivered_bytes=int(self.remaining_check_count < 0))

    def read_tcp_state(self):
        return TcpState(timeout_count=int(self.has_loss))

    def extend_timeouts(self, is_extended):
        pass


@pytest.mark.parametrize(
    ("timely_count", "late_count", "has_loss", "dead_count", "is_overloaded"),
    [
        (0, 30, False, 0, True),
        (10, 30, True, 0, True),
        (10, 30, False, 0, False),
        (100, 10, True, 0, False),
        (0, 3, True, 100, False),
    ],
)
@run_async
async def test_neither_dead_peers_nor_some_slow_ones_are_an_overload(
    timely_count, late_count, has_loss, dead_count, is_overloaded
):
    delays = []
    monitor = transfer_monitor.TransferMonitor(0, delays.append)
    for delay_check_count in [2] * late_count + [100] * dead_count:
        monitor.watch_connection(
            StubConnection(delay_check_count, has_loss), False, has_many_links=True
        )

    for _ in range(5):
        for _ in range(timely_count):
            monitor.watch_connection(StubConnection(0), False, has_many_links=True)
        monitor._check_transfers()

    assert {item.peer for item in delays} == ({0} if is_overloaded else set())
