"""Unauthorized peers and invalid bytes close one connection and have no other effect."""

import asyncio
import contextlib
import functools
import random

import pytest
from msgspec.structs import replace

from tallynet.protocol.genesis import Member
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime import framing
from tallynet.runtime.keys import generate_operator_key, generate_peer_key
from tests.runtime.support import (
    Network,
    Proxy,
    create_network,
    exchange_frame,
    list_log_reasons,
    run_async,
    start_endpoint,
    start_pair,
    wait_until,
)


async def assert_refused(sender, receiver, caplog, expected_reason):
    sender.transport.send_frame(0, b"x")
    await wait_until(lambda: sender.failures)
    reasons = list_log_reasons(caplog, "connection_rejected")
    assert [expected_reason in reason for reason in reasons] == [True, True], reasons
    assert not receiver.frames + receiver.failures


async def start_joiner(network, operator_private_key, genesis_digest, private_key=None):
    key = generate_peer_key()
    member = Member(7, key.public_key, "127.0.0.1", 0, accepts_inbound=False)
    certificate = sign_change(member, operator_private_key, genesis_digest)
    return await start_endpoint(network, 7, certificate, private_key or key.private_key)


async def send_until_closed(member, data):
    reader, writer = await asyncio.open_connection(member.host, member.port)
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        writer.write(data)
        await reader.read()


@run_async
async def test_other_wire_version_is_refused_by_name(caplog):
    network = create_network(2)
    receiver = await start_endpoint(network, 0)
    sender = await start_endpoint(network, 1, versions=range(2, 3))
    await assert_refused(sender, receiver, caplog, "wire version 2")


@run_async
async def test_other_network_is_refused_by_name(caplog):
    network = create_network(2)
    settings = replace(network.genesis.settings, probe_count=123)
    genesis = replace(network.genesis, settings=settings)
    receiver = await start_endpoint(network, 0)
    sender = await start_endpoint(Network(genesis, network.operator_key, network.private_keys), 1)
    await assert_refused(sender, receiver, caplog, "123 probes")


@run_async
async def test_peer_cannot_connect_in_the_name_of_another(caplog):
    network = create_network(3)
    receiver = await start_endpoint(network, 0)
    sender = await start_endpoint(network, 1, private_key=network.private_keys[2])
    await assert_refused(sender, receiver, caplog, "not that of peer 1")


@run_async
async def test_certificate_admits_a_peer_that_is_not_registered():
    network = create_network(1)
    receiver = await start_endpoint(network, 0)
    digest = network.genesis.compute_digest()
    joiner = await start_joiner(network, network.operator_key.private_key, digest)
    await exchange_frame(joiner, receiver)
    await exchange_frame(receiver, joiner)


@pytest.mark.parametrize("fault", ["operator", "network", "key"])
@run_async
async def test_invalid_certificate_is_refused(caplog, fault):
    network = create_network(1)
    receiver = await start_endpoint(network, 0)
    joiner = await start_joiner(
        network,
        (generate_operator_key() if fault == "operator" else network.operator_key).private_key,
        bytes(32) if fault == "network" else network.genesis.compute_digest(),
        generate_peer_key().private_key if fault == "key" else None,
    )
    await assert_refused(joiner, receiver, caplog, "peer 7")


@run_async
async def test_removal_closes_the_connection_and_revokes_the_key(caplog):
    receiver, sender = await start_pair()
    await exchange_frame(sender, receiver)
    receiver.removed = frozenset([1])
    receiver.transport.disconnect_revoked_peers()
    await wait_until(lambda: sender.failures)
    sender.failures.clear()
    receiver.frames.clear()
    await assert_refused(sender, receiver, caplog, "peer 1 was removed")


@run_async
async def test_removal_is_shown_only_to_the_removed_key(caplog):
    network = create_network(2)
    receiver = await start_endpoint(network, 0)
    receiver.removed = frozenset([1])
    sender = await start_endpoint(network, 1, private_key=generate_peer_key().private_key)
    await assert_refused(sender, receiver, caplog, "not that of peer 1")
    assert sender.transport.exclusion is None


@run_async
async def test_replaced_process_that_dials_again_is_a_duplicate(caplog):
    network = create_network(2, outbound_only=[1])
    receiver = await start_endpoint(network, 0)
    older, newer = [await start_endpoint(network, 1) for _ in range(2)]
    await exchange_frame(older, receiver)
    await exchange_frame(newer, receiver)
    await wait_until(lambda: older.failures)
    assert not [record for record in caplog.records if record.msg == "duplicate_key"]

    older.transport.send_frame(0, b"x")
    await wait_until(lambda: older.transport.exclusion == "duplicate_key")
    assert [r.fields for r in caplog.records if r.msg == "duplicate_key"] == [{"remote": 1}]
    await exchange_frame(receiver, newer)
    assert (newer.failures, newer.transport.exclusion) == ([], None)


@run_async
async def test_late_handshake_of_an_exited_process_does_not_replace_its_successor():
    network = create_network(2, outbound_only=[1])
    receiver = await start_endpoint(network, 0)
    exited, successor = [await start_endpoint(network, 1) for _ in range(2)]
    delays = iter([0, 0, 0.3])  # the request, the response and the confirmation
    exited.members[0] = await Proxy(receiver.members[0], lambda: next(delays, 0)).start()
    exited.transport.connect_peer(0)
    await wait_until(lambda: exited.transport.counters.handshakes)
    await exchange_frame(successor, receiver)
    await wait_until(lambda: exited.failures or successor.failures)
    assert not successor.failures


@run_async
async def test_second_certificate_of_an_index_loses_its_connection_and_is_told_why():
    network = create_network(1)
    receiver = await start_endpoint(network, 0)
    arguments = (network, network.operator_key.private_key, network.genesis.compute_digest())
    first, second = await start_joiner(*arguments), await start_joiner(*arguments)
    await exchange_frame(second, receiver)
    receiver.members[7] = first.transport.authenticator.member
    receiver.transport.disconnect_revoked_peers()
    await wait_until(lambda: second.failures)
    second.transport.send_frame(0, b"x")
    await wait_until(lambda: second.transport.exclusion == "duplicate_index")
    await exchange_frame(first, receiver)


@pytest.mark.parametrize(("delay_seconds", "is_dialling"), [(1_000, False), (0, True)])
@run_async
async def test_removed_peer_delays_its_dials_and_still_answers(delay_seconds, is_dialling):
    network = create_network(3)
    informed, uninformed = await start_pair(network)
    informed.removed = frozenset([2])
    removed = await start_endpoint(network, 2, excluded_dial_delay_seconds=delay_seconds)
    removed.transport.send_frame(0, b"x")
    await wait_until(lambda: removed.failures)
    assert removed.transport.exclusion == "removed"

    removed.transport.connect_peer(0)
    removed.transport.send_frame(0, b"x")
    assert (0 in removed.transport._links, removed.failures) == (is_dialling, [0])
    await exchange_frame(uninformed, removed)
    await exchange_frame(removed, uninformed)


@pytest.mark.parametrize("fault", ["signature", "index"])
@run_async
async def test_refusal_without_the_order_of_the_operator_removes_no_peer(monkeypatch, fault):
    network = create_network(2)
    removal = replace(network.sign_removal(7), index=1 if fault == "signature" else 7)
    monkeypatch.setattr(network, "sign_removal", lambda _: removal)
    receiver, sender = await start_pair(network)
    receiver.removed = frozenset([1])
    sender.transport.send_frame(0, b"x")
    await wait_until(lambda: sender.failures)

    assert sender.transport.exclusion is None
    receiver.removed = frozenset()
    await exchange_frame(sender, receiver)


@run_async
async def test_replayed_connection_delivers_nothing_and_replaces_nothing():
    receiver, sender = await start_pair()
    proxy = Proxy(receiver.members[0])
    sender.members[0] = await proxy.start()
    await exchange_frame(sender, receiver)
    await send_until_closed(receiver.members[0], b"".join(proxy.uploads))
    await exchange_frame(receiver, sender)
    assert len(receiver.frames) == receiver.transport.counters.handshakes == 1
    assert not receiver.failures + sender.failures


@run_async
async def test_invalid_handshakes_do_not_affect_other_connections():
    receiver, sender = await start_pair()
    await exchange_frame(sender, receiver)
    generator, preamble = random.Random(0), receiver.transport.authenticator.preamble
    inputs = [b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", preamble + b"\xff\xff"]
    for size in range(130):
        for message in (generator.randbytes(size), bytes(size)):
            inputs.append(preamble + framing.encode_record(message))
    for data in inputs:
        await send_until_closed(receiver.members[0], data)
    await exchange_frame(sender, receiver)
    assert not receiver.failures + sender.failures


@pytest.mark.parametrize(
    "limits", [{"handshake_timeout_seconds": 0.05}, {"inbound_handshake_count": 0}]
)
@run_async
async def test_incomplete_handshakes_are_bounded(limits):
    receiver = await start_endpoint(
        create_network(1), 0, **{"handshake_timeout_seconds": 1_000, **limits}
    )
    await send_until_closed(receiver.members[0], b"TA")


async def open_stream(member, source):
    return await asyncio.open_connection(member.host, member.port, local_addr=(source, 0))


@run_async
async def test_address_with_most_handshakes_loses_its_oldest():
    receiver = await start_endpoint(create_network(1), 0, inbound_handshake_count=3)
    sources = ["127.0.0.1", *["127.0.0.2"] * 3]
    streams = [await open_stream(receiver.members[0], source) for source in sources]

    def list_closed_indices():
        return [i for i, (reader, _) in enumerate(streams) if reader.at_eof() or reader.exception()]

    await wait_until(list_closed_indices)
    assert list_closed_indices() == [1]
    for _, writer in streams:
        writer.close()


@run_async
async def test_address_with_many_failed_handshakes_is_refused_and_no_other(caplog):
    network = create_network(2)
    limits = {"failed_handshakes_per_second": 1e-6, "failed_handshake_burst": 3}
    receiver = await start_endpoint(network, 0, **limits)
    for _ in range(6):
        reader, writer = await open_stream(receiver.members[0], "127.0.0.2")
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(bytes(100))
            await reader.read()

    assert len(list_log_reasons(caplog, "connection_rejected")) == 3
    await exchange_frame(await start_endpoint(network, 1), receiver)


@pytest.mark.parametrize(
    ("data", "expected_reason"),
    [
        (framing.encode_record(bytes(40)), "failed authentication"),
        (framing.encode_record(b""), "failed authentication"),
        (framing.encode_record(bytes(40))[:-1], "too slowly"),
    ],
)
@run_async
async def test_invalid_record_closes_the_connection(caplog, data, expected_reason):
    receiver, sender = await start_pair(frame_progress_seconds=0.05)
    proxy = Proxy(receiver.members[0])
    sender.members[0] = await proxy.start()
    await exchange_frame(sender, receiver)
    proxy.writers[0][1].write(data)
    await wait_until(lambda: receiver.failures == [1])
    assert expected_reason in list_log_reasons(caplog, "connection_rejected")[0]
    assert len(receiver.frames) == 1


@run_async
async def test_frame_with_a_flipped_bit_is_not_delivered():
    receiver, sender = await start_pair()
    proxy = Proxy(receiver.members[0])
    sender.members[0] = await proxy.start()
    await exchange_frame(sender, receiver)
    proxy.is_discarding, upload_count = True, len(proxy.uploads)
    sender.transport.send_frame(0, bytes(100))
    await wait_until(lambda: len(proxy.uploads) > upload_count)
    record = bytearray(proxy.uploads[-1])
    record[50] ^= 1
    proxy.writers[0][1].write(record)
    await wait_until(lambda: receiver.failures == [1])
    assert len(receiver.frames) == 1


@run_async
async def test_oversized_frame_closes_the_connection(caplog, monkeypatch):
    monkeypatch.setattr(framing, "MAX_FRAME_BYTES", 100_000)  # the sender keeps the real limit
    receiver, sender = await start_pair()
    sender.transport.send_frame(0, bytes(100_001))
    await wait_until(lambda: receiver.failures == [1])
    assert list_log_reasons(caplog, "connection_rejected") == ["a frame exceeds 100000 bytes"]


@run_async
async def test_sum_of_incomplete_frames_is_bounded_at_the_cost_of_the_longest():
    network, chunk_bytes = create_network(4), framing.MAX_CHUNK_BYTES
    receiver = await start_endpoint(network, 0, total_incomplete_frame_bytes=10 * chunk_bytes)
    senders, remaining_writes = {}, {}
    for index, chunk_count in {1: 3, 2: 6, 3: 2}.items():
        senders[index] = await start_endpoint(network, index)
        await exchange_frame(senders[index], receiver)
        (connection,) = senders[index].transport._list_connections()
        data = connection._cipher.encrypt_frame(bytes(chunk_count * chunk_bytes))
        connection._write_bytes(data[:-1])
        remaining_writes[index] = functools.partial(connection._write_bytes, data[-1:])
        expected_count = len(receiver.activities) + chunk_count
        await wait_until(lambda count=expected_count: len(receiver.activities) == count)
    assert receiver.failures == [2]

    for index in (1, 3):
        remaining_writes[index]()
        await exchange_frame(senders[index], receiver)
    senders[1].transport.send_frame(0, bytes(10 * chunk_bytes))  # complete frames do not count
    await wait_until(lambda: (1, bytes(10 * chunk_bytes)) in receiver.frames)
    assert receiver.failures == [2]
