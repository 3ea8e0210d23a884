"""Name resolution and the choice of addresses. DNS is a stub, and all traffic is on loopback."""

import asyncio
import socket
import sys
import threading
from types import SimpleNamespace

import pytest

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member
from tallynet.runtime import resolver
from tallynet.runtime.dialer import Dialer
from tallynet.runtime.hosts import find_own_addresses
from tallynet.runtime.resolver import Resolver
from tallynet.runtime.sockets import set_user_timeout
from tests.runtime.support import HANG_TIMEOUT_SECONDS, run_async, wait_until

FOREIGN_ADDRESS = "203.0.113.77"  # reserved for documentation; no test connects to it


@pytest.fixture
def dns(monkeypatch):
    stub = SimpleNamespace(records={}, queries=[], wait=lambda: None)

    def get_address_info(host, *_, **__):
        stub.queries.append(host.decode())
        stub.wait()
        if host.decode() not in stub.records:
            raise socket.gaierror("unknown name")
        return [(0, 0, 0, "", (address, 0)) for address in stub.records[host.decode()]]

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    return stub


@run_async
async def test_lookups_run_concurrently_and_once_per_name(dns):
    dns.records = {f"host{index}": [f"127.0.0.{index}"] for index in range(1, 21)}
    dns.wait = threading.Barrier(20, timeout=HANG_TIMEOUT_SECONDS).wait
    results = await asyncio.gather(*map(Resolver().resolve_host, 3 * list(dns.records)))
    assert results == 3 * list(dns.records.values())
    assert sorted(dns.queries) == sorted(dns.records)


@run_async
async def test_known_name_survives_an_outage_and_follows_a_change(dns, monkeypatch):
    monkeypatch.setattr(resolver, "REFRESH_SECONDS", 0)
    instance = Resolver()
    with pytest.raises(OSError, match="cannot resolve host name"):
        await instance.resolve_host("name")
    for records, expected_address in [
        ({"name": ["127.0.0.2"]}, "127.0.0.2"),
        ({}, "127.0.0.2"),
        ({"name": ["127.0.0.3"]}, "127.0.0.2"),
        ({"name": ["127.0.0.3"]}, "127.0.0.3"),
    ]:
        dns.records = records
        assert await instance.resolve_host("name") == [expected_address]
        await wait_until(lambda: not instance._lookups)


@run_async
async def test_dial_passes_addresses_that_refuse_or_do_not_answer():
    with socket.create_server(("127.0.0.4", 0)) as listener:
        port = listener.getsockname()[1]
        # The kernel discards further SYN segments once a listener's queue is full.
        with (
            socket.create_server(("127.0.0.3", port), backlog=0),
            socket.create_connection(("127.0.0.3", port)),
        ):
            dialer = Dialer(["127.0.0.5"], is_source_required=True)
            addresses = ["::1", "127.0.0.2", "127.0.0.3", "127.0.0.4"]
            with await dialer.connect_socket(addresses, port) as connection:
                assert connection.getpeername()[0] == "127.0.0.4"
                assert connection.getsockname()[0] == "127.0.0.5"


def test_loopback_source_is_not_used_for_another_machine():
    assert Dialer(["127.0.1.1"], is_source_required=False).select_source(FOREIGN_ADDRESS) is None
    with pytest.raises(OSError, match=r"\(127.0.1.1\) can reach .* no loopback address"):
        Dialer(["127.0.1.1"], is_source_required=True).select_source(FOREIGN_ADDRESS)


def test_own_name_on_loopback_is_refused_only_if_the_network_is_elsewhere(dns):
    dns.records = {"own": ["127.0.1.1", FOREIGN_ADDRESS], "other": [FOREIGN_ADDRESS]}
    own, neighbor, remote = (Member(i, b"", h, 1) for i, h in enumerate(("own", "own", "other")))
    assert find_own_addresses(own, [own, neighbor]) == ["127.0.1.1"]
    with pytest.raises(OperatorError, match=r"loopback address 127\.0\.1\.1, which host other"):
        find_own_addresses(own, [own, remote])


def test_phone_starts_although_its_name_does_not_resolve(dns):
    assert find_own_addresses(Member(0, b"", "phone", 1, accepts_inbound=False), []) == []


def test_android_gets_the_user_timeout(monkeypatch):
    monkeypatch.setattr(sys, "platform", "android")
    with socket.socket() as tcp_socket:
        set_user_timeout(SimpleNamespace(get_extra_info=lambda _: tcp_socket), 15)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 15_000
