"""The transport reports a transfer that is slow, and not one that has stopped."""

import asyncio
import os

import pytest

from tallynet.runtime import transfer_monitor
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
